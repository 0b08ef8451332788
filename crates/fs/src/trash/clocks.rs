//! How old a file or a record is. Clocks may show any time, so **no two are ever compared.**
//!
//! A file's birth was stamped by its creator, so that node is asked what time it is. A record expires by its bin's
//! own clock, which is stored in the bin, and advances by the time that some node has seen pass since.

use std::cell::{Cell, RefCell};
use std::time::{Duration, SystemTime};

use allmend_cluster::Standing;
use allmend_env::{self as env, Instant};
use allmend_format::inode::{Inode, Time};
use allmend_format::item::CONTENT;
use allmend_format::trash::{BinClock, Stamp};
use allmend_format::{FileId, NodeId, Slot};
use rustc_hash::FxHashMap;

use super::job::system_time;
use crate::inode::now;
use crate::inode::txn::Edit;
use crate::peers::CLOCK;
use crate::silent::restart_if_void;
use crate::{Fs, Result};

/// How long a removal waits for a creator's answer, and for how long the answer, or the lack of one, is used.
const PATIENCE: Duration = Duration::from_millis(500);
const ANSWER_LASTS: Duration = Duration::from_secs(10);

/// To find a bin's oldest record takes a look at each of its trees. If they are more than a few, that is not done for each filing.
const FEW_TREES: usize = 16;
const CATCH_UP_EVERY: Duration = Duration::from_secs(1);

/// A time of day, and when it was read.
type Reading = (SystemTime, Instant);

#[derive(Default)]
pub(super) struct Clocks {
    /// Of this node's readings, the one that is furthest ahead.
    own: Cell<Option<Reading>>,
    others: RefCell<FxHashMap<Slot, Answer>>,
    /// What each bin has stored, and when this node first saw that.
    bins: RefCell<FxHashMap<FileId, (BinClock, Instant)>>,
    /// The bin of many trees whose clock has last caught up, and when.
    caught_up: Cell<Option<(FileId, Instant)>>,
}

#[derive(Clone, Copy)]
struct Answer {
    node: NodeId,
    /// Its [`Clocks::own`], and its time of day.
    times: Option<(SystemTime, SystemTime)>,
    asked: Instant,
}

impl Clocks {
    /// This node's time of day, if its clock had never been set back.
    pub fn own(&self) -> SystemTime {
        let (present, ahead) = (env::wall_clock(), self.own.get().map(|(time, at)| time + at.elapsed()));
        if ahead < Some(present) {
            self.own.set(Some((present, env::now())));
        }
        ahead.map_or(present, |ahead| ahead.max(present))
    }

    /// What `node` said when it was last asked.
    fn last_answer(&self, node: NodeId) -> Option<Answer> {
        self.others.borrow().get(&node.slot).copied().filter(|it| it.node == node)
    }

    /// What the clock of a locked `bin` shows.
    fn of_bin(&self, bin: FileId, fields: &Inode) -> BinClock {
        let Some(stored) = fields.bin_clock() else { return BinClock::at(Stamp::at(now())) };
        let mut bins = self.bins.borrow_mut();
        let seen = bins.get(&bin).filter(|(known, _)| *known == stored).map_or(env::now(), |(_, seen)| *seen);
        bins.insert(bin, (stored, seen));
        stored.later_by(seen.elapsed())
    }

    /// The same, once it has made up for what it lags. A clock that does so late only keeps the records for longer.
    async fn caught_up(&self, bin: &mut Edit<'_>) -> Result<BinClock> {
        let is_recent = |(last, at): (FileId, Instant)| last == bin.file() && at.elapsed() < CATCH_UP_EVERY;
        let (may_wait, mut firsts, mut from) = (self.caught_up.get().is_some_and(is_recent), Vec::new(), 0);
        while let Some(key) = bin.tree.first(from..=*CONTENT.end()).await? {
            if may_wait && bin.fields().bin_clock().is_some() {
                return Ok(self.of_bin(bin.file(), bin.fields()));
            }
            firsts.push(Stamp::in_key(key));
            from = Stamp::last_key_beside(key) + 1;
        }
        if firsts.len() > FEW_TREES {
            self.caught_up.set(Some((bin.file(), env::now())));
        }
        Ok(match firsts.into_iter().min() {
            Some(oldest) => self.of_bin(bin.file(), bin.fields()).caught_up(oldest),
            None => BinClock::at(Stamp::at(now())),
        })
    }

    /// Stores what the clock of `bin` shows, and returns the stamp for a record that is `filed` at that time of day.
    /// An empty bin's is set to the time of day.
    pub async fn wind(&self, bin: &mut Edit<'_>, filed: Stamp) -> Result<Stamp> {
        let mut clock = self.caught_up(bin).await?;
        let stamp = clock.stamp(filed);
        // The others must see that it has been stored.
        if bin.fields().bin_clock() == Some(clock) {
            clock = clock.later_by(Duration::from_micros(16));
        }
        bin.fields().set_bin_clock(clock);
        self.bins.borrow_mut().insert(bin.file(), (clock, env::now()));
        Ok(stamp)
    }
}

impl Fs {
    pub(super) fn serve_clock(&self) {
        self.trash.clocks.own();
        self.serve(CLOCK, async |fs, _, (): ()| (fs.trash.clocks.own(), env::wall_clock()));
    }

    /// No less than the age of `file`, which was `born` then. `None` if its creator does not tell.
    pub(super) async fn age_by_creator(&self, file: FileId, born: Time) -> Option<Duration> {
        self.time_of(file.creator()?).await?.duration_since(system_time(born)).ok()
    }

    async fn time_of(&self, node: NodeId) -> Option<SystemTime> {
        let clocks = &self.trash.clocks;
        if node == self.cluster.me() {
            return Some(clocks.own());
        }
        let answer = match clocks.last_answer(node).filter(|it| it.asked.elapsed() < ANSWER_LASTS) {
            Some(answer) => answer,
            None if self.cluster.view().standing(node) != Some(Standing::Active) => return None,
            None => {
                let (asked, ask) = (env::now(), self.ask(node, CLOCK, &()));
                let times = env::timeout(PATIENCE, ask).await.ok().and_then(Result::ok);
                let answer = Answer { node, times, asked };
                clocks.others.borrow_mut().insert(node.slot, answer);
                answer
            }
        };
        answer.times?.0.checked_add(answer.asked.elapsed())
    }

    /// What the clock of `bin` shows, and what it showed when it was last stored.
    pub(super) async fn bin_clock(&self, bin: FileId) -> Result<(Stamp, Option<Stamp>)> {
        restart_if_void(async || {
            let locked = self.read_bin(bin).await?;
            let stored = locked.fields().bin_clock().map(BinClock::present);
            Ok((self.trash.clocks.of_bin(bin, &locked.fields()).present(), stored))
        })
        .await
    }

    /// Stores the clock of `bin`, so that the time which this node has seen pass counts for the next.
    pub(super) async fn store_bin_clock(&self, bin: FileId) -> Result<()> {
        self.with_space(async |space| {
            let locked = self.lock_bin(bin).await?;
            let mut edit = Edit::new(self, &locked, space);
            self.trash.clocks.wind(&mut edit, Stamp::default()).await?;
            self.commit([edit]).await.map(drop)
        })
        .await
    }
}
