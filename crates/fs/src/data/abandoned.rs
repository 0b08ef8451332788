//! Telling a successor which extenders have not waited for it.
//!
//! A trust or a tail's pin keeps an extender waiting until a mount's next node has raised the size. That proves nothing if the
//! caller has been killed, or if its node has died. So each node remembers both for a while, and the successor asks them all.
//! One that leaves takes nothing with it that matters, since it first [outlasts](Fs::outlast_tellings) the waits of its killed callers.

use std::cell::RefCell;
use std::time::Duration;

use allmend_cluster::View;
use allmend_env::{Instant, now, sleep, timeout};
use allmend_format::{FileId, NodeId};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::Fs;
use crate::peers::{Channel, Question};
use crate::volume::NoAnswer;

/// It names the earlier nodes of the asker's mount, the last one first.
const ABANDONED: Question<Vec<NodeId>, Testimony> = Question::new(Channel::Abandoned).since(13);

/// Longer than any trust or retention.
const MEMORY: Duration = Duration::from_secs(300);

const ANSWER_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Abandoned {
    files: RefCell<Vec<(FileId, Instant)>>,
    /// Each says whether some member had yet to catch up on an earlier death.
    ends: RefCell<Vec<(NodeId, Instant, End, bool)>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    Silent,
    Dead,
    Left,
}

#[derive(Serialize, Deserialize)]
struct Testimony {
    /// Whether a node of another mount has died since the asker's last. `None` if it has not seen that one go.
    has_lost_another: Option<bool>,
    files: Vec<FileId>,
}

impl Abandoned {
    /// The caller that may have extended `file` is being let go.
    pub(super) fn note_killed(&self, file: FileId) {
        self.files.borrow_mut().retain(|(other, at)| *other != file && at.elapsed() < MEMORY);
        self.files.borrow_mut().push((file, now()));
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
                None => ends.push(end(member.node, End::Left)),
            }
        }
    }

    fn has_lost_another(&self, predecessors: &[NodeId]) -> Option<bool> {
        let ends = self.ends.borrow();
        let &(last, since, _, was_catching_up) =
            ends.iter().find(|(node, ..)| Some(node) == predecessors.first())?;
        // One that had the slot before had gone when the last one found the sizes of its files.
        let is_another = |it: &NodeId| {
            !(predecessors.contains(it) || it.slot == last.slot && it.generation < last.generation)
        };
        Some(ends.iter().filter(|(node, ..)| is_another(node)).any(|(_, at, end, _)| match end {
            End::Silent | End::Left => false,
            End::Dead => *at >= since || was_catching_up,
        }))
    }
}

impl Fs {
    /// The files whose extenders may have ended without waiting for this node, which follows these `predecessors`.
    /// `None` if that may be any. A node of an older release cannot say, and is believed as it was then. So is a predecessor of
    /// such a release, which has not left its name.
    pub async fn files_abandoned(&self, predecessors: &[NodeId]) -> Option<Vec<FileId>> {
        let hear_all = async {
            loop {
                // The others know whether one that has gone meanwhile has left or died.
                match self.testimonies(predecessors.to_vec()).await {
                    Err(NoAnswer::Gone) => sleep(ANSWER_MAX / 100).await,
                    all => return all,
                }
            }
        };
        let all = timeout(ANSWER_MAX, hear_all).await.ok()?.ok()?;
        let unnamed = predecessors.is_empty().then_some(false);
        let has_lost_another = all.iter().filter_map(|it| it.has_lost_another).chain(unnamed).max()?;
        (!has_lost_another).then(|| all.into_iter().flat_map(|it| it.files).collect())
    }

    async fn testimonies(&self, predecessors: Vec<NodeId>) -> Result<Vec<Testimony>, NoAnswer> {
        let others =
            self.members().into_iter().filter(|it| *it != self.cluster.me() && !predecessors.contains(it));
        let ask = async |node| match self.ask(node, ABANDONED, &predecessors).await {
            Err(NoAnswer::TooOld) => Ok(Testimony { has_lost_another: Some(false), files: Vec::new() }),
            // It has served no call yet.
            Err(NoAnswer::Unserved) => Ok(Testimony { has_lost_another: None, files: Vec::new() }),
            answer => answer,
        };
        join_all(others.map(ask)).await.into_iter().collect()
    }

    pub(super) fn serve_abandoned(&self) {
        self.serve(ABANDONED, async |fs, _, predecessors: Vec<NodeId>| {
            // This brings the record up to the newest view.
            fs.departures();
            let abandoned = &fs.catching_up.abandoned;
            let recent = Vec::from_iter(
                abandoned.files.borrow().iter().filter(|it| it.1.elapsed() < MEMORY).map(|it| it.0),
            );
            Testimony { has_lost_another: abandoned.has_lost_another(&predecessors), files: recent }
        });
    }
}

#[cfg(test)]
mod tests {
    use allmend_cluster::{Member, Standing};
    use allmend_env::sim::Sim;
    use allmend_format::Slot;

    use super::*;

    #[test]
    fn another_nodes_death_counts_from_when_the_predecessor_fell_silent_or_before_if_it_had_not_caught_up() {
        use Standing::{Expired, Leaving};
        let cases = [
            (Expired, true, false, false),
            (Expired, true, true, true),
            (Leaving, true, true, false),
            (Leaving, false, false, false),
            (Expired, false, false, true),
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
