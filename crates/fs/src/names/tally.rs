//! The attributes of a split directory, which the kernel asks for before nearly every use of a name.
//!
//! Its times and its link count depend on every range. To fetch them all would take each range from
//! its writers again and again. So the node that split the directory keeps a *tally* in memory, which
//! every change is told to before its call returns, and answers from that. The ranges are fetched
//! once the changes have stopped, so that the answer can be cached, or if that node has gone.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::Instant;
use allmend_format::FileId;
use allmend_format::inode::Time;
use futures::future::{join_all, try_join_all};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::holder::LULL;
use super::ranges::RangeTimes;
use crate::inode::{Exclusive, Inode, Shared, now};
use crate::{Attr, Fs, Result, peers};

/// What one range adds to its directory.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Part {
    range: FileId,
    version: u64,
    sum: Sum,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Sum {
    /// Since 1970.
    modified: Duration,
    subdirectories: u32,
}

impl Part {
    fn of(range: &Inode) -> Self {
        let fields = range.fields();
        let subdirectories = fields.links.get().saturating_sub(2);
        let sum = Sum { modified: since_epoch(fields.modified), subdirectories };
        Self { range: range.id, version: range.block().version(), sum }
    }
}

fn add_up(parts: impl Iterator<Item = Part>) -> Sum {
    parts.fold(Sum::default(), |sum, part| Sum {
        modified: sum.modified.max(part.sum.modified),
        subdirectories: sum.subdirectories.saturating_add(part.sum.subdirectories),
    })
}

fn since_epoch(time: Time) -> Duration {
    Duration::new(time.seconds().max(0) as u64, time.nanos())
}

/// The tallies of the directories that this node has split.
#[derive(Default)]
pub(crate) struct Tallies(RefCell<FxHashMap<FileId, Vec<Part>>>);

impl Fs {
    pub(super) fn open_tally(&self, ranges: &[Exclusive]) {
        let parts = ranges.iter().map(|range| Part::of(range)).collect();
        self.tallies.0.borrow_mut().insert(ranges[0].fields().parent, parts);
    }

    /// Brings the tallies up to date with `homes`, which have been changed and unlocked.
    pub(super) async fn tell_changes(&self, homes: &[&Rc<Inode>]) {
        if self.ranges.rules.times != RangeTimes::Kept || homes.iter().all(|home| home.whole.get().is_none())
        {
            return;
        }
        let tell = async |home: &&Rc<Inode>| {
            let (dir, keeper) = home.whole.get().zip(home.id.creator())?;
            self.ask::<()>(keeper, peers::TELL, &(dir, Part::of(home))).await
        };
        Box::pin(join_all(homes.iter().map(tell))).await;
    }

    pub(super) fn serve_tallies(&self) {
        self.serve(peers::TELL, async |fs, _, (dir, new): (FileId, Part)| {
            let mut tallies = fs.tallies.0.borrow_mut();
            let parts = tallies.get_mut(&dir).into_iter().flatten();
            parts
                .filter(|old| old.range == new.range && old.version < new.version)
                .for_each(|old| *old = new);
        });
        self.serve(peers::TALLY, async |fs, _, dir: FileId| {
            fs.cluster.lease().await.ok()?;
            fs.tallies.0.borrow().get(&dir).map(|parts| add_up(parts.iter().copied()))
        });
    }

    /// The attributes of a directory that is split.
    pub(crate) async fn stat_split(&self, locked: Shared) -> Result<Attr> {
        let (ranges, dir) = (self.learn_ranges(&locked).await?, locked.inode.clone());
        drop(locked);
        let total = |sum: Sum| {
            let (attr, time) =
                (self.attr(&dir), Time::new(sum.modified.as_secs() as i64, sum.modified.subsec_nanos()));
            let age = since_epoch(now()).saturating_sub(sum.modified);
            Attr {
                modified: attr.modified.max(time),
                changed: attr.changed.max(time),
                links: sum.subdirectories.saturating_add(2),
                contended: attr.contended || age < crate::inode::CONTENDED,
                ..attr
            }
        };
        match (self.ranges.rules.times, ranges[0].creator()) {
            (RangeTimes::Stale, _) => return Ok(Attr { contended: true, ..total(Sum::default()) }),
            (RangeTimes::Kept, Some(keeper))
                if !ranges.iter().all(|range| self.inodes.borrow().contains_key(range)) =>
            {
                let sum = self.ask::<Option<Sum>>(keeper, peers::TALLY, &dir.id).await.flatten();
                if let Some(sum) = sum.filter(|sum| since_epoch(now()) < sum.modified + LULL) {
                    return Ok(Attr { valid_until: Instant::ZERO, ..total(sum) });
                }
            }
            _ => {}
        }
        let fetch =
            async |range: &FileId| self.shared_range(dir.id, *range).await.map(|locked| locked.inode.clone());
        let ranges = try_join_all(ranges.iter().map(fetch)).await?;
        let attr = total(add_up(ranges.iter().map(|range| Part::of(range))));
        let valid_until =
            ranges.iter().map(|range| self.valid_until(range)).fold(attr.valid_until, Instant::min);
        Ok(Attr { valid_until, ..attr })
    }
}
