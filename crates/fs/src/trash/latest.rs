//! A time of day that comes after that of every removal so far, whatever the clocks show. Openings are stamped with it.
//!
//! The first member gathers it from all. Each tells its own time of day, or a later stamp in the bins that it tends: a node
//! that has gone may have left one. With clocks that agree, it is simply the present.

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

/// A bin's stamps may run so far ahead by themselves.
const STAMP_SLACK: Duration = Duration::from_secs(1);

/// The last answer.
#[derive(Default)]
pub(super) struct Latest(Mutex<Option<Answer>>);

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

    async fn latest_of_all(&self) -> SystemTime {
        let (mut last, view) = (self.trash.latest.0.lock().await, self.cluster.view());
        let present = |it: Answer| it.time + it.heard.elapsed();
        if last.is_none_or(|it| it.view != view.number || it.heard.elapsed() >= ANSWER_LASTS) {
            let is_first = self.is_first_member();
            let (count, patience) = if is_first { (usize::MAX, PATIENCE) } else { (1, 2 * PATIENCE) };
            let ask = async |node: NodeId| {
                let is_for_all = !is_first;
                let ask = self.ask(node, LATEST_TIME, &is_for_all);
                Some(Answer {
                    time: env::timeout(patience, ask).await.ok()?.ok()??,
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
        last.map(present).into_iter().fold(self.trash.clocks.own(), SystemTime::max)
    }

    /// The latest stamp in the bins that this node tends, if that lies in the future.
    async fn latest_in_bins(&self) -> Result<SystemTime> {
        let mut latest = Stamp::default();
        for bin in self.tended_bins().await? {
            for Record { removal, .. } in self.first_records(bin).await? {
                let first_from = async |stamp: Stamp| {
                    let found =
                        self.records(bin, stamp.key(removal.tree)..=Stamp::MAX.key(removal.tree), 1).await?;
                    Result::<_>::Ok(found.first().map(|record| Stamp::in_key(record.key)))
                };
                // A tree is read only forwards, so this goes in leaps that double for as long as they find more.
                let (mut from, mut leap) = (Stamp::at(now()).later_by(STAMP_SLACK), Duration::ZERO);
                loop {
                    match first_from(from.later_by(leap)).await?.filter(|stamp| *stamp < Stamp::MAX) {
                        Some(stamp) => {
                            (latest, from, leap) =
                                (latest.max(stamp.next()), stamp.next(), 2 * leap + Duration::from_millis(1))
                        }
                        None if leap.is_zero() => break,
                        None => leap = Duration::ZERO,
                    }
                }
            }
        }
        Ok(system_time(latest.time()))
    }
}
