//! Reading and changing the view on disk.
//!
//! The copy held here is always a view that is durable, and is only ever replaced by a later one.
//! A change is a compare-and-write of the head against that copy, so changes form one sequence.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use allmend_device::{Disk, Error as DiskError, Swap};
use allmend_env::{Instant, now, random, reached, sleep};
use allmend_format::view::{Entry, Head, Roster, State};
use allmend_format::{InSector, NodeId, SECTOR_BYTES, Sector, Slot, Superblock};
use futures::future::join_all;
use tokio::sync::{Mutex, Notify};

use crate::latest::{Follower, Latest};
use crate::sectors::read_errors::{MEMBER_PATIENCE, Patience};
use crate::sectors::slots::{Reading, read_decoded};
use crate::{Error, History, READ_PATIENCE, Result, Stretch, View, read_sectors};

const BACKOFF_MAX: Duration = Duration::from_millis(200);
/// An edit that is still wanted is tried again far sooner. So a failure after this long belongs to another fault.
const SPELL_GAP: Duration = Duration::from_secs(3);

/// Whom to tell of a view that this node wrote. The rest find it at their next heartbeat.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Audience {
    /// This node has written nothing new.
    #[default]
    Nobody,
    /// Those to whom a connection is open. Enough for comings and goings.
    Connected,
    /// Someone has failed, and anyone may be waiting on it.
    Everyone,
}

/// This node's copy of the view, and the way to change the one on the disk.
pub(crate) struct ViewStore {
    disk: Disk,
    superblock: Superblock,
    /// The copy, as the disk has it.
    roster: RefCell<Rc<Roster>>,
    /// The pages as last seen, to compare against when they are next brought up to date.
    pages: RefCell<Vec<Sector>>,
    /// The copy, as the layers above see it.
    published: Latest<Rc<View>>,
    /// When the latest read was sent that found no newer view on the disk.
    current_at: Cell<Instant>,
    installed_at: Cell<Instant>,
    /// Since when each member that is not trusted is known to have been so without a break.
    distrusted: RefCell<BTreeMap<NodeId, Instant>>,
    /// The views before it.
    pub history: RefCell<History>,
    /// Held through an edit, so that this node does not race itself.
    editing: Mutex<()>,
    /// The highest view number that has been heard of and not yet fetched.
    rumoured: Cell<u64>,
    /// Signalled when that rises.
    rumour: Notify,
    /// Whom to tell of the views that were written since the last telling.
    pub audience: Cell<Audience>,
    /// How many views this node has written.
    pub writes: Cell<u64>,
    /// For how long a coordinating sector that the disk fails is tried. A member has its heartbeat to keep, and
    /// starts its work again in any case, so it does not wait.
    pub patience: Cell<Duration>,
    /// Whether the disk failed the last try at the pages. Until one succeeds, each poll is another.
    pages_failed: Cell<bool>,
    /// For how long the disk has failed every write of the next view, and when it failed the last.
    failed_writes: RefCell<Option<(Patience, Instant)>>,
    /// Set once that has lasted too long.
    pub is_unwritable: Cell<bool>,
}

impl ViewStore {
    pub async fn open(disk: Disk, superblock: Superblock) -> Result<Self> {
        let (roster, pages) = read(&disk, &superblock, Reading::Durable, READ_PATIENCE).await?;
        Ok(Self {
            disk,
            superblock,
            published: Latest::new(Rc::new(View::from(&roster))),
            roster: RefCell::new(Rc::new(roster)),
            pages: RefCell::new(pages),
            current_at: Cell::default(),
            installed_at: Cell::new(now()),
            distrusted: RefCell::default(),
            history: RefCell::default(),
            editing: Mutex::default(),
            rumoured: Cell::default(),
            rumour: Notify::new(),
            audience: Cell::default(),
            writes: Cell::default(),
            patience: Cell::new(READ_PATIENCE),
            pages_failed: Cell::default(),
            failed_writes: RefCell::default(),
            is_unwritable: Cell::default(),
        })
    }

    pub fn roster(&self) -> Rc<Roster> {
        self.roster.borrow().clone()
    }

    pub fn number(&self) -> u64 {
        self.roster.borrow().head.number
    }

    /// For how long at most the copy has been out of date.
    pub fn age(&self) -> Duration {
        self.current_at.get().elapsed()
    }

    /// Since when, at the latest, the disk has had this view or a later one.
    pub fn installed_at(&self) -> Instant {
        self.installed_at.get()
    }

    /// Since when, at the latest, the disk has not trusted `node`, which the copy held here does not.
    pub fn distrusted_at(&self, node: NodeId) -> Instant {
        self.distrusted.borrow().get(&node).copied().unwrap_or(self.installed_at())
    }

    pub fn view(&self) -> Rc<View> {
        self.published.borrow().clone()
    }

    pub fn subscribe(&self) -> Follower<Rc<View>> {
        self.published.subscribe()
    }

    /// Waits for a view that meets `condition`.
    pub async fn wait_for(&self, condition: impl Fn(&Roster) -> bool) {
        let _ = self.subscribe().wait_for(|_| condition(&self.roster())).await;
    }

    /// Notes that a view of this number is said to exist, so that [`Self::follow`] fetches it.
    pub fn heard_of(&self, number: u64) {
        if number > self.number().max(self.rumoured.get()) {
            self.rumoured.set(number);
            self.rumour.notify_one();
        }
    }

    /// Fetches each view that is heard of, for ever. A burst of rumours shares one read.
    pub async fn follow(&self) {
        loop {
            self.rumour.notified().await;
            if self.rumoured.take() > self.number()
                && let Err(error) = self.refresh().await
            {
                // The next poll brings us back here.
                tracing::debug!("cannot read the view: {error}");
            }
        }
    }

    /// Looks whether there is a newer view, at the cost of one sector.
    pub async fn poll(&self) -> Result<()> {
        let sent = now();
        let mut offsets = offsets(&self.superblock);
        offsets.truncate(if self.pages_failed.get() { usize::MAX } else { 1 });
        let Stretch { bytes, unreadable } = read_sectors(&self.disk, &offsets, Duration::ZERO).await?;
        if let Some(offset) = unreadable.first() {
            return Err(Error::Unreadable(offset / SECTOR_BYTES as u64));
        }
        self.pages_failed.update(|failed| failed && offsets.len() == 1);
        if let Some(head) = Head::decode(&bytes.as_chunks().0[0], self.superblock.volume, 0) {
            self.heard_of(head.number);
            if head.number <= self.number() {
                self.current_at.update(|at| at.max(sent));
            }
        }
        Ok(())
    }

    /// Reads the view afresh. The head is enough if it lists every change since the copy held here.
    #[allmend_env::boxed]
    pub async fn refresh(&self) -> Result<()> {
        let sent = now();
        let decode = |sectors: &[Sector]| Head::decode(&sectors[0], self.superblock.volume, 0);
        let offset = [self.superblock.view_offset(0)];
        let head = read_decoded(&self.disk, &offset, Reading::Durable, self.patience.get(), decode);
        match head.await?.and_then(|head| self.roster().under(head)) {
            Some(roster) => self.install(roster),
            None => return self.refresh_with_pages().await,
        }
        self.current_at.update(|at| at.max(sent));
        Ok(())
    }

    #[allmend_env::boxed]
    async fn refresh_with_pages(&self) -> Result<()> {
        let sent = now();
        let read = read(&self.disk, &self.superblock, Reading::Durable, self.patience.get()).await;
        self.pages_failed.set(matches!(read, Err(Error::Unreadable(_))));
        let (roster, pages) = read?;
        if roster.head.number >= self.number() {
            self.pages.replace(pages);
            self.install(roster);
        }
        self.current_at.update(|at| at.max(sent));
        Ok(())
    }

    /// Applies `change` to the view, as often as it takes, and says whether this call changed it.
    ///
    /// `change` must do nothing to a view that already has its effect: that is how a write which
    /// landed but seemed to miscompare is recognised. If it does nothing to the copy held here,
    /// the disk is not asked. A change to very many entries takes several views, and its change
    /// to the head comes with the last.
    pub async fn edit(&self, change: impl Fn(&mut Roster)) -> Result<bool> {
        loop {
            if let Some(changed) = self.try_edit(u32::MAX, &change).await? {
                return Ok(changed);
            }
        }
    }

    /// Like [`Self::edit`], but gives `None` after losing the race `attempts` times.
    pub async fn try_edit(&self, mut attempts: u32, change: impl Fn(&mut Roster)) -> Result<Option<bool>> {
        let _editing = self.editing.lock().await;
        let began = now();
        let (mut changed, mut has_failed, mut backoff) = (false, false, Duration::ZERO);
        loop {
            let base = self.roster();
            let mut wanted = Roster::clone(&base);
            change(&mut wanted);
            if wanted == *base {
                return Ok(Some(changed));
            }
            let is_written = match self.step(&base, wanted).await {
                // To compare is to read. If the fault has passed, this is like a lost race.
                Err(Error::Disk(DiskError::Medium(_))) if !std::mem::replace(&mut has_failed, true) => {
                    self.refresh_with_pages().await.map(|()| false)?
                }
                Err(error @ Error::Disk(DiskError::Medium(_))) => {
                    self.note_failed_write(began);
                    return Err(error);
                }
                written => written?,
            };
            if is_written {
                changed = true;
                continue;
            }
            reached("a change of view lost a race");
            attempts -= 1;
            if attempts == 0 {
                return Ok(None);
            }
            if !backoff.is_zero() {
                sleep(backoff.mul_f64((random() % 1024) as f64 / 1024.0)).await;
            }
            backoff = (backoff * 2).clamp(Duration::from_millis(2), BACKOFF_MAX);
            self.refresh().await?;
        }
    }

    /// Counts the failure of an edit that `began` then.
    fn note_failed_write(&self, began: Instant) {
        let spell = self.failed_writes.take().filter(|(_, last)| began < *last + SPELL_GAP);
        let mut patience = spell.map_or_else(|| Patience::new(MEMBER_PATIENCE), |(patience, _)| patience);
        self.is_unwritable.set(patience.is_spent());
        self.failed_writes.replace(Some((patience, now())));
    }

    /// Writes the view after `base`, as close to `wanted` as fits. False if another was first.
    #[allmend_env::boxed]
    async fn step(&self, base: &Roster, wanted: Roster) -> Result<bool> {
        let differs = |(slot, entry): &(Slot, Entry)| base.entries[usize::from(slot.0)] != *entry;
        let mut changes: Vec<_> = (0..).map(Slot).zip(wanted.entries).filter(differs).collect();
        let head =
            if changes.len() <= wanted.head.room_for_changes() { wanted.head } else { base.head.clone() };
        changes.truncate(head.room_for_changes());

        let mut next = Roster { head, entries: base.entries.clone() };
        next.head.number = base.head.number + 1;
        next.head.changes.retain(|(slot, _)| changes.iter().all(|(changed, _)| changed != slot));
        if next.head.changes.len() + changes.len() > next.head.room_for_changes() {
            if !self.fold(base).await? {
                return Ok(false);
            }
            next.head.folded = base.head.number;
            next.head.changes.clear();
        }
        let mut audience = Audience::Connected;
        for (slot, entry) in changes {
            let before = std::mem::replace(&mut next.entries[usize::from(slot.0)], entry);
            let is_failing = |state| state != State::Absent && !State::is_trusted(state);
            if is_failing(entry.state) || (is_failing(before.state) && entry.state == State::Absent) {
                audience = Audience::Everyone;
            }
            next.head.changes.push((slot, entry));
        }

        let [old, new] = [&base.head, &next.head].map(|head| head.encode(self.superblock.volume, 0));
        let swap = self.disk.compare_and_write(self.superblock.view_offset(0), &old, &new).await?;
        if swap == Swap::Done {
            self.writes.set(self.writes.get() + 1);
            self.audience.set(self.audience.get().max(audience));
            self.install(next);
        }
        Ok(swap == Swap::Done)
    }

    /// Writes the changes in the head of `base` into the view's pages, so that the next head can start
    /// afresh. Each page is compared as it is written, which keeps a slow writer from taking it back in
    /// time. False if another writer got in between.
    async fn fold(&self, base: &Roster) -> Result<bool> {
        reached("the view's pages were brought up to date");
        // Nothing has been awaited since `base` was taken, so none of these pages is newer than it.
        let old = self.pages.borrow().clone();
        let new = base.pages(&self.superblock);
        let offsets = offsets(&self.superblock).into_iter().skip(1);
        let stale = offsets.zip(old.iter().zip(&new)).filter(|(_, (old, new))| old != new);
        let swaps = stale.map(|(offset, (old, new))| self.disk.compare_and_write(offset, old, new));
        let swaps = join_all(swaps).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        let done = swaps.iter().all(|swap| *swap == Swap::Done);
        if done && self.number() == base.head.number {
            self.pages.replace(new);
        } else if !done {
            self.refresh_with_pages().await?;
        }
        Ok(done)
    }

    fn install(&self, roster: Roster) {
        if roster.head.number > self.number() {
            // In a view that was skipped, a suspect may have cleared itself.
            let known = Some(self.distrusted.take())
                .filter(|_| roster.head.number == self.number() + 1)
                .unwrap_or_default();
            let distrusted = roster.members().filter(|(_, state)| !state.is_trusted());
            self.distrusted.replace(
                distrusted.map(|(node, _)| (node, known.get(&node).copied().unwrap_or_else(now))).collect(),
            );
            let view = Rc::new(View::from(&roster));
            self.history.borrow_mut().note(&self.view(), &view);
            self.roster.replace(Rc::new(roster));
            self.installed_at.set(now());
            self.failed_writes.take();
            self.published.send_replace(view);
        }
    }
}

/// The view that the disk holds now, and its pages as they lie there.
pub(crate) async fn read(
    disk: &Disk,
    superblock: &Superblock,
    how: Reading,
    patience: Duration,
) -> Result<(Roster, Vec<Sector>)> {
    let decode = |sectors: &[Sector]| Some((Roster::decode(sectors, superblock)?, sectors[1..].to_vec()));
    read_decoded(disk, &offsets(superblock), how, patience, decode).await?.ok_or(Error::DamagedView)
}

/// Where the head and the pages are.
pub(crate) fn offsets(superblock: &Superblock) -> Vec<u64> {
    (0..Roster::sectors(superblock)).map(|index| superblock.view_offset(index)).collect()
}

/// Puts `roster` in the place of whatever the disk holds. Everyone else is fenced.
pub(crate) async fn overwrite(disk: &Disk, superblock: &Superblock, roster: &Roster) -> Result<()> {
    let sectors = [roster.head.encode(superblock.volume, 0)].into_iter().chain(roster.pages(superblock));
    let sectors = Vec::from_iter(offsets(superblock).into_iter().zip(sectors));
    for run in sectors.chunk_by(|(left, _), (right, _)| left + SECTOR_BYTES as u64 == *right) {
        disk.write(run[0].0, run.iter().flat_map(|(_, sector)| *sector).collect()).await?;
    }
    Ok(())
}
