//! A time of day that comes after that of every removal so far, whatever the clocks show. Openings are stamped with it.
//!
//! The first member gathers it from all. Each tells its own time of day, or a later stamp in the bins that it tends: a node
//! that has gone may have left one. With clocks that agree, it is simply the present.
//!
//! A node that removes has it gathered too, and an answer is remembered until a dead node's bin can be read.

use std::cell::Cell;
use std::time::{Duration, SystemTime};

use allmend_env::{self as env, Instant};
use allmend_format::NodeId;
use allmend_format::inode::Time;
use allmend_format::trash::{Record, Stamp};
use futures::future::join_all;
use tokio::sync::Mutex;

use super::job::system_time;
use crate::inode::now;
use crate::peers::LATEST_TIME;
use crate::{Fs, Result};

/// How long the first member waits for the others. They wait twice as long for it.
const PATIENCE: Duration = Duration::from_millis(200);

/// For how long an answer is used, if the members stay the same.
const ANSWER_LASTS: Duration = Duration::from_secs(2);

/// For how long an answer stands against an earlier one. By then a dead node's notes have been filed.
const MEMORY: Duration = Duration::from_secs(120);

/// How often a node that removes has the time gathered.
const SHARING_PERIOD: Duration = Duration::from_secs(30);

/// A bin's stamps may run so far ahead by themselves.
const STAMP_SLACK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Latest {
    last: Mutex<Option<Answer>>,
    /// Of the recent answers, the one that is furthest ahead.
    foremost: Cell<Option<Answer>>,
    shared_at: Cell<Option<Instant>>,
}

#[derive(Clone, Copy)]
struct Answer {
    time: SystemTime,
    heard: Instant,
    view: u64,
}

impl Fs {
    pub(super) fn serve_latest_time(&self) {
        self.serve(LATEST_TIME, async |fs, _, is_for_all: bool| match is_for_all {
            true => Some(fs.latest_of_all().await),
            false => Some(fs.latest_in_bins().await.ok()?.max(fs.trash.clocks.own())),
        });
    }

    /// The time to stamp on a directory that is being opened.
    pub(crate) async fn time_of_opening(&self) -> Time {
        if self.quotas.table().policies().next().is_none() {
            return now();
        }
        Box::pin(self.latest_of_all()).await.into()
    }

    /// Has another node learn how late this one dates its removals, in case it dies.
    pub(super) async fn share_time(&self) {
        let shared_at = &self.trash.latest.shared_at;
        let other = self.cluster.view().active().find(|node| *node != self.cluster.me());
        if let Some(other) = other.filter(|_| shared_at.get().is_none_or(|at| at.elapsed() >= SHARING_PERIOD))
            && self.ask_latest(other, true).await.is_some()
        {
            shared_at.set(Some(env::now()));
        }
    }

    async fn ask_latest(&self, node: NodeId, is_for_all: bool) -> Option<SystemTime> {
        let ask = self.ask(node, LATEST_TIME, &is_for_all);
        env::timeout(if is_for_all { 2 * PATIENCE } else { PATIENCE }, ask).await.ok()?.ok()?
    }

    async fn latest_of_all(&self) -> SystemTime {
        let (mut last, view) = (self.trash.latest.last.lock().await, self.cluster.view());
        let present = |it: Answer| it.time + it.heard.elapsed();
        if last.is_none_or(|it| it.view != view.number || it.heard.elapsed() >= ANSWER_LASTS) {
            let is_first = self.is_first_member();
            let count = if is_first { usize::MAX } else { 1 };
            let ask = async |node: NodeId| {
                Some(Answer {
                    time: self.ask_latest(node, !is_first).await?,
                    heard: env::now(),
                    view: view.number,
                })
            };
            // What was known of one that does not answer still holds.
            let answers = join_all(view.active().take(count).map(ask)).await;
            let time = answers.into_iter().filter_map(|it| it.or(*last)).map(present).max();
            *last = Some(Answer {
                time: time.unwrap_or(env::wall_clock()),
                heard: env::now(),
                view: view.number,
            });
        }
        let foremost = &self.trash.latest.foremost;
        let recent = foremost.get().filter(|it| it.heard.elapsed() < MEMORY);
        foremost.set(recent.into_iter().chain(*last).max_by_key(|it| present(*it)));
        foremost.get().map(present).into_iter().fold(self.trash.clocks.own(), SystemTime::max)
    }

    /// The latest stamp in the bins that this node tends, if that lies in the future.
    async fn latest_in_bins(&self) -> Result<SystemTime> {
        let mut latest = Stamp::default();
        for bin in self.tended_bins().await? {
            for Record { removal, .. } in self.first_records(bin).await?.found {
                let first_from = async |stamp: Stamp| {
                    let found =
                        self.records(bin, stamp.key(removal.tree)..=Stamp::MAX.key(removal.tree), 1).await?;
                    Result::<_>::Ok(found.first().map(|record| Stamp::in_key(record.key)))
                };
                let from = Stamp::at(now()).later_by(STAMP_SLACK);
                latest = latest
                    .max(Some(past_all(from, first_from).await?).filter(|it| *it > from).unwrap_or_default());
            }
        }
        Ok(system_time(latest.time()))
    }
}

/// The earliest stamp from `from` on that comes after all that `first_from` finds.
pub(super) async fn past_all(
    mut from: Stamp,
    first_from: impl AsyncFn(Stamp) -> Result<Option<Stamp>>,
) -> Result<Stamp> {
    // A tree is read only forwards, so this goes in leaps that double for as long as they find more.
    let mut leap = Duration::ZERO;
    loop {
        match first_from(from.later_by(leap)).await?.filter(|stamp| *stamp < Stamp::MAX) {
            Some(stamp) => (from, leap) = (stamp.next(), 2 * leap + Duration::from_micros(16)),
            None if leap.is_zero() => return Ok(from),
            None => leap = Duration::ZERO,
        }
    }
}
