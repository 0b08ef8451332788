//! The [`Tick`] of each LUN: raising it, and finding by it that a LUN has been put back to an old copy.
//!
//! Any number of nodes may raise it at once, and die at any step. A sector that is damaged proves nothing, and is written anew.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_device::{Disk, Error, Result, Swap, Testimony, Witness};
use allmend_env::{failpoint, reached, sleep};
use allmend_format::luns::Tick;
use allmend_format::{InSector, SECTOR_BYTES, Sector};

use crate::members::Member;
use crate::table::read_sound;
use crate::{Layout, Luns, Shared, all};

/// While a further LUN keeps the heartbeats waiting, the first is asked this often whether the node has been fenced.
const FENCE_POLL: Duration = Duration::from_millis(500);

impl Luns {
    /// Returns once the volume has several LUNs.
    pub async fn until_several(&self) {
        while self.members().len() < 2 {
            self.shared.gained.notified().await;
        }
    }

    /// Returns when every further LUN has answered, and has not been put back. A heartbeat waits for that, so a node that has
    /// lost one LUN falls silent, like one that has lost its only disk.
    #[allmend_env::boxed]
    pub async fn touch(&self) -> Result<()> {
        let shared = &self.shared;
        let Some(layout) = shared.layout() else { return Ok(()) };
        let look = async |member: &Rc<Member>| {
            let least = member.least_count();
            match member.urgent.read(Tick::OFFSET, SECTOR_BYTES).await {
                Err(Error::Medium(_)) => Ok(()),
                sector => shared.judge(member.index, layout.tick_in(member.index, &sector?), least),
            }
        };
        let touch = async {
            if shared.is_behind.get() {
                shared.learn_patiently().await?;
            }
            all(self.members()[1..].iter().map(look)).await?;
            shared.check_not_put_back()
        };
        let fence = async {
            loop {
                sleep(FENCE_POLL).await;
                if let Err(error @ (Error::Fenced | Error::Closed)) = shared.prove_key().await {
                    reached("a node that had lost a LUN found its fence");
                    return Err(error);
                }
            }
        };
        tokio::select! {
            biased;
            touched = touch => touched,
            fenced = fence => fenced,
        }
    }

    /// Raises the count, so that no LUN can be put back unnoticed to a state from before the call.
    #[allmend_env::boxed]
    pub async fn tick(&self) -> Result<()> {
        match self.shared.accepts_any_age.get() {
            true => Ok(()),
            false => self.raise_all(false).await,
        }
    }

    /// Declares that the LUNs belong together as they are. The caller has the volume to itself.
    #[allmend_env::boxed]
    pub async fn level(&self) -> Result<()> {
        self.raise_all(true).await?;
        self.shared.accepts_any_age.set(false);
        Ok(())
    }

    /// The LUN whose putting back has stopped this handle.
    pub fn put_back(&self) -> Option<String> {
        let (index, layout) = self.shared.put_back.get().zip(self.shared.layout())?;
        Some(format!("LUN {index} ({})", layout.table.luns[index].url))
    }

    async fn raise_all(&self, must_outdo_all: bool) -> Result<()> {
        let (shared, members) = (&self.shared, self.members());
        let Some(layout) = shared.layout() else { return Ok(()) };
        let luns = members.iter().take_while(|member| member.may_write.get()).count();
        let (first, further) = (&members[0], &members[1..luns]);
        let own = layout.read_tick(0, &first.urgent).await?;
        let mut count = own.unwrap_or_default().count + 1;
        if own.is_none() || must_outdo_all {
            let ticks = all(further.iter().map(|it| layout.read_tick(it.index, &it.urgent))).await?;
            count = ticks.into_iter().flatten().map(|it| it.count + 1).fold(count, u64::max);
        }
        let raised = shared.raise(&layout, first, |it| Tick { count: it.count.max(count), ..it }).await?;
        failpoint("luns.tick.after_first").await;
        let follow = |it: Tick| if it.count < count { raised } else { it };
        all(further.iter().map(|member| shared.raise(&layout, member, follow))).await?;
        failpoint("luns.tick.before_settling").await;
        let settle = |it: Tick| match (it.settled, usize::from(it.luns)) < (count, luns) {
            true => Tick { count: it.count.max(count), settled: count, luns: luns as u16 },
            false => it,
        };
        shared.raise(&layout, first, settle).await.map(drop)
    }
}

impl Member {
    fn least_count(&self) -> u64 {
        self.tick.as_ref().map_or(0, |witness| witness.durable.get())
    }
}

impl Layout {
    fn tick_offset(&self, index: usize) -> u64 {
        if index == 0 { self.superblock.tick_offset() } else { Tick::OFFSET }
    }

    fn tick_in(&self, index: usize, sector: &[u8]) -> Option<Tick> {
        Tick::decode(sector.first_chunk()?, self.superblock.volume, index as u16)
    }

    pub async fn read_tick(&self, index: usize, disk: &Disk) -> Result<Option<Tick>> {
        read_sound(disk, self.tick_offset(index), SECTOR_BYTES, |sector| self.tick_in(index, sector)).await
    }
}

impl Shared {
    /// Fails if `disk`, which is the further LUN with this `index`, is older or newer than the first.
    pub async fn check_age(&self, layout: &Layout, index: usize, disk: &Disk) -> Result<()> {
        self.older_of(layout, index, disk)
            .await?
            .map_or(Ok(()), |older| Err(self.refuse_as_old(layout, older)))
    }

    /// Which of those two has been put back, if either has.
    pub async fn older_of(&self, layout: &Layout, index: usize, disk: &Disk) -> Result<Option<usize>> {
        if self.accepts_any_age.get() {
            return Ok(None);
        }
        // Others may be raising the count, so the order matters.
        let before = layout.read_tick(0, &self.first.urgent).await?;
        let own = layout.read_tick(index, disk).await?;
        let after = layout.read_tick(0, &self.first.urgent).await?;
        Ok(match (before, own, after) {
            (Some(before), Some(own), _) if index < before.luns.into() && own.count < before.settled => {
                Some(index)
            }
            (_, Some(own), Some(after)) if own.count > after.count => Some(0),
            _ => None,
        })
    }

    pub fn refuse_as_old(&self, layout: &Layout, index: usize) -> Error {
        // The first may be a copy at another address, and the table's URL then is that of a sound LUN.
        let url = if index == 0 { self.first.disk.url() } else { layout.table.luns[index].url.clone() };
        Error::Lun(format!(
            "LUN {index} ({url}) has been put back to an old copy, or is one; restore all LUNs from one snapshot, \
             or give up what it has lost with `allmend fsck --repair --mixed-luns`"
        ))
    }

    /// What has the session with a further LUN look at its count after each login, before it writes.
    pub fn witness_of_tick(self: &Rc<Self>, layout: &Layout, index: usize) -> Rc<Witness> {
        let (shared, volume) = (Rc::downgrade(self), layout.superblock.volume);
        let testify = move |sector: &Sector, least| match Tick::decode(sector, volume, index as u16) {
            None => Testimony::Unclear,
            tick => match shared.upgrade().map(|shared| shared.judge(index, tick, least)) {
                Some(Err(_)) => Testimony::RolledBack,
                _ => Testimony::Unfenced,
            },
        };
        Rc::new(Witness {
            offset: Tick::OFFSET.into(),
            testify: Box::new(testify),
            durable: Cell::new(0),
            precedes_preemption: false,
            may_be_slow: false,
        })
    }

    pub fn check_not_put_back(&self) -> Result<()> {
        self.put_back.get().map_or(Ok(()), |_| Err(Error::Fenced))
    }

    /// Takes note of a LUN's `tick`. It fails if that is below the `least` that was known when the read was sent.
    fn judge(&self, index: usize, tick: Option<Tick>, least: u64) -> Result<()> {
        let Some(tick) = tick.filter(|_| !self.accepts_any_age.get()) else { return Ok(()) };
        if tick.count < least {
            reached("a further LUN had been put back");
            self.put_back.update(|first_found| first_found.or(Some(index)));
        }
        for witness in self.members().iter().take(tick.luns.into()).filter_map(|it| it.tick.as_ref()) {
            witness.durable.update(|least| least.max(tick.settled));
        }
        self.check_not_put_back()
    }

    /// Has the tick of `member` be as `change` makes it, durably.
    async fn raise(&self, layout: &Layout, member: &Member, change: impl Fn(Tick) -> Tick) -> Result<Tick> {
        let (disk, index, offset) = (&member.urgent, member.index, layout.tick_offset(member.index));
        loop {
            let (session, least) = (disk.session(), member.least_count());
            let sector = disk.read(offset, SECTOR_BYTES).await?.as_chunks().0[0];
            let old = layout.tick_in(index, &sector);
            self.judge(index, old, least)?;
            let new = change(old.unwrap_or_default());
            // Many nodes may leave at once, and only one compare-and-write can win at a time.
            let is_durable = if old == Some(new) {
                disk.flush().await?;
                disk.session() == session
            } else {
                let new = new.encode(layout.superblock.volume, index as u16);
                disk.compare_and_write(offset, &sector, &new).await? == Swap::Done
            };
            if is_durable {
                return self.judge(index, Some(new), 0).map(|()| new);
            }
        }
    }
}
