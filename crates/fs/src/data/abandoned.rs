//! Telling a successor which extenders have not waited for it.
//!
//! A trust or a tail's pin keeps an extender waiting until a mount's next node has raised the size. That proves nothing if the
//! caller has been killed, or if its node has gone. So each node remembers both for a while, and the successor asks them all.
//! A node that leaves in order tells the others what it remembers, so its end counts for nothing else.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_cluster::{Standing, View};
use allmend_env::{Instant, now, timeout};
use allmend_format::{FileId, NodeId};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::Fs;
use crate::peers::{Channel, Question};
use crate::volume::NoAnswer;

const ABANDONED: Question<Word, Testimony> = Question::new(Channel::Abandoned).since(13);

/// Longer than any trust or retention.
const MEMORY: Duration = Duration::from_secs(300);

/// Longer than any upgrade that keeps its trust.
const UPGRADE_MAX: Duration = Duration::from_secs(60);

const ANSWER_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Abandoned {
    files: RefCell<Vec<(FileId, Instant)>>,
    /// The files whose growth is being announced.
    growing: RefCell<Vec<Weak<FileId>>>,
    /// Each says whether some member had yet to catch up on an earlier death.
    ends: RefCell<Vec<(NodeId, Instant, End, bool)>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    Silent,
    Dead,
    /// It has gone between two views, so it may have left or died.
    Vanished,
    Left,
}

#[derive(Serialize, Deserialize)]
enum Word {
    /// From a successor: the earlier nodes of its mount, the last one first. An older release has not named itself.
    Follows(Vec<NodeId>),
    /// From a node that is about to leave: the files that it would have testified to.
    Leaves(Vec<FileId>),
}

#[derive(Serialize, Deserialize)]
struct Testimony {
    /// Whether a node of another mount has gone since the asker's last. `None` if it has not seen that one go.
    has_lost_another: Option<bool>,
    files: Vec<FileId>,
}

impl Abandoned {
    /// The caller that may have extended `file` is being let go.
    pub(super) fn note_killed(&self, file: FileId) {
        self.files.borrow_mut().retain(|(other, at)| *other != file && at.elapsed() < MEMORY);
        self.files.borrow_mut().push((file, now()));
    }

    /// The growth of `file` is being announced for as long as the result lives.
    pub(super) fn note_growing(&self, file: FileId) -> Rc<FileId> {
        let (file, mut growing) = (Rc::new(file), self.growing.borrow_mut());
        growing.retain(|it| it.strong_count() > 0);
        growing.push(Rc::downgrade(&file));
        file
    }

    fn recent_files(&self) -> Vec<FileId> {
        self.files.borrow().iter().filter(|it| it.1.elapsed() < MEMORY).map(|it| it.0).collect()
    }

    pub(super) fn note_view(&self, last: &View, view: &View, is_catching_up: bool) {
        let (mut ends, at) = (self.ends.borrow_mut(), now());
        let end = |member: NodeId, how| (member, at, how, is_catching_up);
        ends.retain(|(_, at, ..)| at.elapsed() < MEMORY);
        for member in last.changed_in(view) {
            match view.standing(member.node) {
                Some(standing) if standing.is_silent() => ends.push(end(member.node, End::Silent)),
                Some(_) => ends.retain(|(node, ..)| *node != member.node),
                None if member.standing.is_silent() => ends.push(end(member.node, End::Dead)),
                None if member.standing == Standing::Leaving => ends.push(end(member.node, End::Left)),
                None => ends.push(end(member.node, End::Vanished)),
            }
        }
    }

    fn has_lost_another(&self, predecessors: &[NodeId]) -> Option<bool> {
        let ends = self.ends.borrow();
        if predecessors.is_empty() {
            return Some(ends.iter().any(|(_, at, end, _)| *end == End::Dead && at.elapsed() < UPGRADE_MAX));
        }
        let &(last, since, _, was_catching_up) =
            ends.iter().find(|(node, ..)| Some(node) == predecessors.first())?;
        // One that had the slot before had gone when the last one found the sizes of its files.
        let is_another = |it: &NodeId| {
            !(predecessors.contains(it) || it.slot == last.slot && it.generation < last.generation)
        };
        Some(ends.iter().filter(|(node, ..)| is_another(node)).any(|(_, at, end, _)| match end {
            End::Silent | End::Left => false,
            End::Dead => *at >= since || was_catching_up,
            End::Vanished => *at >= since,
        }))
    }
}

impl Fs {
    /// The files whose extenders may have ended without waiting for this node, which follows these `predecessors`.
    /// `None` if that may be any. A node of an older release cannot say, and is believed as it was then.
    pub async fn files_abandoned(&self, predecessors: &[NodeId]) -> Option<Vec<FileId>> {
        let word = Word::Follows(predecessors.to_vec());
        let others =
            self.members().into_iter().filter(|it| *it != self.cluster.me() && !predecessors.contains(it));
        let ask = async |node| match self.ask(node, ABANDONED, &word).await {
            Ok(testimony) => Some(testimony),
            Err(NoAnswer::TooOld) => Some(Testimony { has_lost_another: Some(false), files: Vec::new() }),
            // It has served no call yet.
            Err(NoAnswer::Unserved) => Some(Testimony { has_lost_another: None, files: Vec::new() }),
            Err(_) => None,
        };
        let all: Vec<_> =
            timeout(ANSWER_MAX, join_all(others.map(ask))).await.ok()?.into_iter().collect::<Option<_>>()?;
        let has_lost_another = all.iter().filter_map(|it| it.has_lost_another).max()?;
        (!has_lost_another).then(|| all.into_iter().flat_map(|it| it.files).collect())
    }

    /// Must come before this node leaves. It seldom has anything to say.
    pub(crate) async fn pass_on_abandoned(&self) {
        let abandoned = &self.catching_up.abandoned;
        let mut files = abandoned.recent_files();
        files.extend(abandoned.growing.borrow().iter().filter_map(|it| Some(*it.upgrade()?)));
        if !files.is_empty() {
            let (word, others) = (Word::Leaves(files), self.members());
            let others = others.into_iter().filter(|it| *it != self.cluster.me());
            join_all(others.map(async |node| self.ask(node, ABANDONED, &word).await)).await;
        }
    }

    pub(super) fn serve_abandoned(&self) {
        self.serve(ABANDONED, async |fs, _, word: Word| {
            // This brings the record up to the newest view.
            fs.departures();
            let abandoned = &fs.catching_up.abandoned;
            match word {
                Word::Follows(nodes) => Testimony {
                    has_lost_another: abandoned.has_lost_another(&nodes),
                    files: abandoned.recent_files(),
                },
                Word::Leaves(files) => {
                    files.into_iter().for_each(|file| abandoned.note_killed(file));
                    Testimony { has_lost_another: None, files: Vec::new() }
                }
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use allmend_cluster::Member;
    use allmend_env::sim::Sim;
    use allmend_env::sleep;
    use allmend_format::Slot;

    use super::*;

    #[test]
    fn another_nodes_end_counts_from_when_the_predecessor_fell_silent_or_before_if_it_had_not_caught_up() {
        use Standing::{Active, Expired, Leaving};
        let cases = [
            (Expired, true, false, false),
            (Expired, true, true, true),
            (Leaving, true, true, false),
            (Leaving, false, false, false),
            (Active, true, true, false),
            (Active, false, false, true),
        ];
        for (standing, is_first, is_catching_up, counts) in cases {
            Sim::new(0).block_on(async move {
                let [last, other] = [0, 1].map(|slot| NodeId { slot: Slot(slot), generation: 1 });
                let abandoned = Abandoned::default();
                let go = |node, standing| {
                    let members = vec![Member { node, standing, traits: Default::default() }];
                    abandoned.note_view(
                        &View { members, ..View::default() },
                        &View::default(),
                        is_catching_up,
                    );
                };
                assert_eq!(abandoned.has_lost_another(&[last]), None);
                let [first, second] = if is_first { [other, last] } else { [last, other] };
                go(first, standing);
                sleep(Duration::from_secs(9)).await;
                go(second, standing);
                assert_eq!(abandoned.has_lost_another(&[last]), Some(counts));
            });
        }
    }
}
