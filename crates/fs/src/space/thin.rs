//! A thin disk that is full, though the volume is not.
//!
//! What has been committed must still be written, and the journals' reserves see to that (`reserve` in the journal's
//! crate). They last because nothing new is taken on meanwhile, and they fill again because whatever is deleted is
//! unmapped at once (`unmap`). A node that only deletes may never be refused a write, so those that are tell the others.
//!
//! A disk may keep a refused write in its volatile cache, and then fails every flush, without which no node joins, leaves
//! or is recovered. So a writer unmaps the place of such a write at once. If it dies first, the others' reserves make room.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Channel;
use allmend_device::Error as DiskError;
use allmend_env::{self as env, Instant};
use allmend_format::{BLOCK_BYTES, Extent};
use bytes::Bytes;
use futures::future::join_all;
use tokio::sync::Notify;

use super::Allocator;
use super::spared::Sacrifice;
use crate::peers::Question;
use crate::quota::Sweep;
use crate::volume::NoAnswer;
use crate::{Error, Result};

/// The answer is whether the node will soon free more.
const UNMAPPED: Question<(), bool> = Question::new(Channel::Unmapped).since(13);

/// A node that spares 16 MiB for a successor has the trash wait for a prompt one.
const MUCH_SPARED_BLOCKS: u64 = 1 << 12;

/// After so many hurried rounds a node has unmapped what was free: that ages for two in the pool, and for two more if it goes to a group.
const UNMAP_ROUNDS: u64 = 5;

/// How long a refused call waits for those at most, and how long for a node that cannot be asked.
const UNMAPPING_MAX: Duration = Duration::from_secs(15);
const UNMAPPING_USUALLY: Duration = Duration::from_millis(1500);

/// The disk can have room for the journal's trial and not for a call. That counts as full once it has happened so often in a row.
const VAIN_ROOMS_MAX: u32 = 2;

/// How often the others are told that the disk is full, and for how long they believe it.
const TELL_EVERY: Duration = Duration::from_millis(500);
const BELIEVE_FOR: Duration = Duration::from_secs(3);

/// What this node has heard from those that find the disk full.
#[derive(Default)]
pub(super) struct FullElsewhere {
    heard_at: Cell<Option<Instant>>,
    heard: Notify,
    /// How many rounds of unmapping have ended here.
    pub unmap_rounds: Cell<u64>,
}

impl FullElsewhere {
    fn was_heard_within(&self, time: Duration) -> bool {
        self.heard_at.get().is_some_and(|at| at.elapsed() < time)
    }
}

/// For how long after the trash has last given anything a refused call is tried again.
const HOPE_FOR: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// What decides whether a call that the disk has refused waits for the trash to make room.
#[derive(Default)]
pub(crate) struct Refusals {
    /// When the last one was, and until when calls are tried again.
    spell: Cell<Option<(Instant, Instant)>>,
    /// How often unmapping has made room since a refused call last got any, and when it last did.
    vain_rooms: Cell<(u32, Instant)>,
    /// How many buffers this node has lost. A call that may have met such a loss must not go on as if it had not.
    pub losses: Cell<u64>,
    /// How often open handles have been told of a loss.
    pub told: Cell<u64>,
}

impl Allocator {
    /// Whether this node or another finds the disk full.
    pub(crate) fn is_room_wanted(&self) -> bool {
        self.journal.is_disk_full() || self.pool.full_elsewhere.was_heard_within(BELIEVE_FOR)
    }

    /// Waits until [`Self::is_room_wanted`]. It is for one task.
    pub(super) async fn room_wanted(&self) {
        while !self.is_room_wanted() {
            tokio::select! {
                biased;
                () = self.journal.disk_full() => {}
                () = self.pool.full_elsewhere.heard.notified() => {}
            }
        }
    }

    /// Tells the others for as long as this node finds the disk full, unless one of them has just told everybody.
    async fn tell_while_full(&self) -> ! {
        loop {
            self.journal.disk_full().await;
            if !self.pool.full_elsewhere.was_heard_within(TELL_EVERY) {
                self.send_to_others(Channel::Full);
            }
            env::sleep(TELL_EVERY).await;
        }
    }

    fn hear_that_disk_is_full(&self) {
        self.pool.full_elsewhere.heard_at.set(Some(env::now()));
        self.pool.full_elsewhere.heard.notify_one();
        self.pool.stirred.notify_one();
    }

    /// Sends an empty message to every other node.
    fn send_to_others(&self, channel: Channel) {
        for node in self.members().into_iter().filter(|node| *node != self.cluster.me()) {
            self.cluster.send(node, channel, Bytes::new());
        }
    }

    /// Fails while the disk is full. It comes before all work that would write where nothing has been written.
    pub(crate) fn expect_room_on_disk(&self) -> Result<()> {
        if self.journal.is_disk_full() { Err(Error::Disk(DiskError::NoSpace)) } else { Ok(()) }
    }

    /// Has the trash make room for a call that the disk has refused, and says whether to try that again. The first
    /// refusals wait even if the trash is empty, since another node may just have emptied it.
    pub(super) async fn may_get_room_from_trash(&self) -> Result<bool> {
        if !self.superblock.features.may_have_trash() {
            return Ok(false);
        }
        let has_given = self.files()?.give_up_trash(None).await?;
        let spell = self.refusals.spell.get().filter(|(last, _)| !has_given && last.elapsed() < 2 * HOPE_FOR);
        let until = spell.map_or(env::now() + HOPE_FOR, |(_, until)| until);
        self.refusals.spell.set(Some((env::now(), until)));
        if env::now() >= until {
            return Ok(false);
        }
        env::sleep(RETRY_PAUSE).await;
        Ok(true)
    }

    /// Notes that such a call has got its room, so that the next refusal is a first one again.
    pub(super) fn note_room_from_trash(&self) {
        self.refusals.spell.take();
        self.refusals.vain_rooms.update(|(_, at)| (0, at));
    }

    /// Whether a disk that was found full at `refused_at` still is, once every member has unmapped what is free. Until then
    /// its storage may be taken only by deleted files.
    pub(crate) async fn stays_full(&self, refused_at: Instant) -> bool {
        let (vain_rooms, room_at) = self.refusals.vain_rooms.get();
        if refused_at <= room_at {
            return false;
        }
        let vain_rooms = if room_at.elapsed() < HOPE_FOR { vain_rooms } else { 0 };
        let is_more_to_come = Cell::new(false);
        let ask = async |node| {
            let answer = match node == self.cluster.me() {
                true => Ok(self.unmap_what_is_free().await),
                false => self.ask(node, UNMAPPED, &()).await,
            };
            match answer {
                // The deleted files of one that has gone have yet to be adopted.
                Ok(true) | Err(NoAnswer::Gone) => is_more_to_come.set(true),
                Err(NoAnswer::TooOld) => env::sleep(UNMAPPING_USUALLY).await,
                Ok(false) | Err(_) => {}
            }
        };
        env::pause_for(UNMAPPING_MAX, join_all(self.members().into_iter().map(ask))).await;
        if is_more_to_come.get() {
            return false;
        }
        // The first trial to end may have begun before.
        for _ in 0..2 {
            let before = self.journal.disk_full_at();
            while before.is_some() && self.journal.disk_full_at() == before && self.is_trading() {
                if self.cluster.lease().await.is_err() {
                    return false;
                }
                env::sleep(RETRY_PAUSE).await;
            }
        }
        let is_full = self.journal.is_disk_full() || vain_rooms >= VAIN_ROOMS_MAX;
        self.refusals.vain_rooms.set(if is_full { (0, room_at) } else { (vain_rooms + 1, env::now()) });
        is_full
    }

    /// True if it has much more to free, or soon may. It also returns if nobody has said for a while that the disk is full.
    async fn unmap_what_is_free(&self) -> bool {
        self.hear_that_disk_is_full();
        let is_wanted = || self.is_room_wanted() && self.background_turn().is_some();
        while self.has_leftovers() && is_wanted() {
            self.hurry_leftovers();
            env::sleep(RETRY_PAUSE).await;
        }
        let (rounds, spared) = (&self.pool.full_elsewhere.unmap_rounds, &self.orphans.spared);
        // A trickle of small deletions must not keep the trash from giving way.
        let has_much_garbage = || spared.blocks() >= MUCH_SPARED_BLOCKS && self.are_all_back();
        let had_much_garbage = has_much_garbage();
        let enough = rounds.get() + UNMAP_ROUNDS;
        while rounds.get() < enough && is_wanted() {
            env::sleep(RETRY_PAUSE).await;
        }
        let frees_much = had_much_garbage || has_much_garbage();
        if spared.blocks() > 0 && self.are_all_back() {
            self.sacrifice(Sacrifice::All);
            self.free_all().await;
        }
        frees_much || self.awaits_prompt_successor(MUCH_SPARED_BLOCKS, spared.reopened_by())
    }

    /// Takes a write out of the disk's cache, if its `error` was that the disk is full. Nothing in `extent` may count as
    /// written, and it must be the caller's to write.
    pub(crate) async fn withdraw_if_refused(&self, error: &Error, extent: Extent) {
        if matches!(error, Error::Disk(DiskError::NoSpace)) {
            _ = self.disk.unmap(extent.start.offset(), extent.blocks * BLOCK_BYTES as u64).await;
        }
    }

    /// Has every node unmap a part of its reserve.
    pub(crate) fn ask_for_room_on_disk(&self) {
        self.journal.share_reserve();
        self.send_to_others(Channel::Room);
    }

    /// Keeps a reserve, and listens for the nodes that find the disk full.
    pub(crate) fn hear_of_full_disk(&self) {
        self.journal.keep_reserve();
        self.serve_from(self.this.clone(), UNMAPPED, async |allocator, _, ()| {
            allocator.unmap_what_is_free().await
        });
        let allocator = self.this.clone();
        self.cluster.on_message(Channel::Room, move |_, _| {
            _ = allocator.upgrade().inspect(|allocator| allocator.journal.share_reserve())
        });
        let allocator = self.this.clone();
        self.cluster.on_message(Channel::Full, move |_, _| {
            _ = allocator.upgrade().inspect(|allocator| allocator.hear_that_disk_is_full())
        });
    }

    /// Has the journal keep a reserve and share it, and asks for the others' when it is used up. Runs for as long as the
    /// node does.
    pub(crate) async fn share_reserves(self: Rc<Self>) {
        tokio::select! {
            biased;
            _ = self.ask_while_starved() => {}
            _ = self.tell_while_full() => {}
            _ = self.ask_for_flushes() => {}
        }
    }

    /// Asks for room whenever a flush waits for some. That may be in vain, so it stops short of what deletions need. The
    /// others' reserves shrink in step with this node's.
    async fn ask_for_flushes(&self) -> ! {
        loop {
            self.disk.raw().flush_lacks_room().await;
            if self.journal.has_reserve_to_spare() {
                self.ask_for_room_on_disk();
            }
        }
    }

    /// Asks for room whenever the journal waits for some.
    pub(crate) async fn ask_while_starved(&self) -> ! {
        loop {
            self.journal.starved().await;
            self.ask_for_room_on_disk();
        }
    }
}
