//! Finding the allocation groups with which to trade space, in either direction.
//!
//! A group's lock is held only while this node trades with it (`trade`), by a task that holds no inode and
//! waits for no other lock meanwhile. A group that is corrupt or unreadable is passed over.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use allmend_cluster::{READ_PATIENCE, Standing, View};
use allmend_env as env;
use allmend_format::group::BITMAP_BLOCKS;
use allmend_format::{Block, BlockKind, Extent, GroupId};
use allmend_locks::{Guard, Mode};
use futures::{StreamExt, TryStreamExt, stream};

use super::Allocator;
use super::trade::{Group, TRADE_EXTENTS};
use crate::{Lock, Result};

/// How many headers are read at a time in the search for a group with room.
const SCAN_GROUPS: u32 = 64;

/// How many groups are drawn at most, in choosing where that search begins.
const DRAWS_MAX: usize = 8;

/// With how many groups a node trades side by side.
const TRADES_AT_ONCE: usize = 16;

/// How many of a group's bitmaps may turn out to have no piece that is long enough.
const BITMAP_TRIES_MAX: usize = 4;

/// What to do about a lock that is in use, or held by a node that may be dead.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Busy {
    Skip,
    Wait,
    /// Wait, but only while every member is well.
    WaitForLiving,
}

impl Allocator {
    /// Takes `lock` exclusively. `None` if it is in use and `busy` says not to wait for it.
    pub(super) async fn lock_unless(&self, busy: Busy, lock: Lock) -> Result<Option<Guard>> {
        let (wait, mut views) = (self.take_lock(lock.key(), Mode::Exclusive), self.cluster.views());
        match busy {
            Busy::Skip => drop(wait),
            Busy::Wait => return Ok(Some(wait.await?)),
            Busy::WaitForLiving => tokio::select! {
                biased;
                _ = views.wait_for(|view| is_stalled(view)) => {}
                guard = wait => return Ok(Some(guard?)),
            },
        }
        Ok(self.locks.try_lock(lock.key(), Mode::Exclusive).await?)
    }

    /// Moves space from the groups to the pool, in pieces of any size. It stops when `wanted`, the number
    /// of blocks still needed, is zero, or when it has tried every group that is not in use.
    pub(super) async fn borrow_any(&self, wanted: impl Fn() -> u64) -> Result<()> {
        self.borrow(1, usize::MAX, wanted).await
    }

    /// [`Allocator::borrow_any`], but in no piece under `piece_blocks`, and from no more than `tries` groups.
    pub(super) async fn borrow(
        &self,
        piece_blocks: u64,
        mut tries: usize,
        wanted: impl Fn() -> u64,
    ) -> Result<()> {
        if self.superblock.luns() > 1 && wanted() > 0 {
            self.draw_home_group().await?;
        }
        let (first, groups) = (self.pool.home_group.get().0, self.superblock.open_groups);
        for batch in batches(first..groups).chain(batches(0..first)) {
            if wanted() == 0 || tries == 0 {
                break;
            }
            let found = self.groups_with_room(batch, piece_blocks).await?;
            for id in found.into_iter().take(tries).take_while(|_| wanted() > 0) {
                tries -= 1;
                self.pool.home_group.set(id);
                self.borrow_from(id, Busy::Skip, piece_blocks, |_| wanted()).await?;
            }
        }
        Ok(())
    }

    /// Has the search begin at a random group, the likelier the emptier. So each LUN gets new data by its share of the free
    /// space, even one that was added later.
    async fn draw_home_group(&self) -> Result<()> {
        for _ in 0..DRAWS_MAX {
            let id = GroupId((env::random() % u64::from(self.superblock.open_groups)) as u32);
            self.pool.home_group.set(id);
            let free = self.read_headers(id.0..id.0 + 1).await?[0].1.unwrap_or(0);
            if env::random() % self.superblock.group_space(id).blocks < free {
                break;
            }
        }
        Ok(())
    }

    /// Moves each lot, a number of blocks from one group, to the pool. Calls `arrived` after every trade.
    pub(super) async fn borrow_lots(&self, lots: &[(GroupId, u64)], arrived: impl Fn()) -> Result<()> {
        let lots = lots.iter().filter(|(id, _)| id.0 < self.superblock.open_groups);
        let arrived = &arrived;
        let trades = lots.map(|&(id, blocks)| {
            self.borrow_from(id, Busy::WaitForLiving, 1, move |taken| {
                arrived();
                blocks.saturating_sub(taken)
            })
        });
        side_by_side(trades).await.map(drop)
    }

    /// Moves space from one group to the pool, and returns how many blocks. `wanted` is given the number so
    /// far, and says how many more are needed.
    async fn borrow_from(
        &self,
        id: GroupId,
        busy: Busy,
        piece_blocks: u64,
        wanted: impl Fn(u64) -> u64,
    ) -> Result<u64> {
        let Some(mut group) = self.lock_group(id, busy).await? else { return Ok(0) };
        let (mut taken, mut barren) = (0, Vec::new());
        while let blocks @ 1.. = wanted(taken)
            && barren.len() < BITMAP_TRIES_MAX
            && let Some(index) = self.emptiest_bitmap(&group, piece_blocks, &barren)
        {
            match self.or_skip(id, self.borrow_once(&mut group, index, piece_blocks, blocks).await)? {
                None => break,
                Some(0) => barren.push(index),
                Some(blocks) => taken += blocks,
            }
        }
        self.close_group(group).await?;
        Ok(taken)
    }

    /// Returns what is still spare of `extents` to their groups, and says how many blocks that was.
    pub(super) async fn give_back(&self, busy: Busy, extents: Vec<Extent>) -> Result<u64> {
        let mut by_group = BTreeMap::<GroupId, Vec<(usize, Extent)>>::new();
        for extent in extents {
            let id = self.superblock.group_of(extent).expect("the pool holds nothing outside the groups");
            let bitmap_of = |block| (block - self.superblock.group_space(id).start.0) / BITMAP_BLOCKS;
            let bitmaps = bitmap_of(extent.start.0) as usize..=bitmap_of(extent.end().0 - 1) as usize;
            let pieces =
                bitmaps.map(|index| (index, self.superblock.bitmap_space(id, index).intersect(extent)));
            by_group.entry(id).or_default().extend(pieces);
        }
        side_by_side(by_group.into_iter().map(|(id, pieces)| self.give_back_to(id, busy, pieces))).await
    }

    async fn give_back_to(&self, id: GroupId, busy: Busy, mut pieces: Vec<(usize, Extent)>) -> Result<u64> {
        let Some(guard) = self.lock_unless(busy, Lock::Group(id)).await? else { return Ok(0) };
        let Some(mut group) = self.read_group(id, guard).await? else {
            return self.write_off(id, &pieces).await;
        };
        pieces.sort_unstable();
        let mut blocks = 0;
        for pieces in pieces.chunks(TRADE_EXTENTS) {
            blocks += match self.or_skip(id, self.give_back_once(&mut group, pieces).await)? {
                Some(blocks) => blocks,
                None => self.write_off(id, pieces).await?,
            };
        }
        self.close_group(group).await?;
        Ok(blocks)
    }

    async fn read_all_headers(&self) -> Result<Vec<(GroupId, Option<u64>)>> {
        let batches = stream::iter(batches(0..self.superblock.open_groups)).map(|it| self.read_headers(it));
        batches.buffered(TRADES_AT_ONCE).try_concat().await
    }

    /// The most that can be free in the groups. One whose header tells nothing may be empty.
    pub(super) async fn free_in_groups_max(&self) -> Result<u64> {
        let at_most =
            |(id, free): (GroupId, Option<u64>)| free.unwrap_or(self.superblock.group_space(id).blocks);
        Ok(self.read_all_headers().await?.into_iter().map(at_most).sum())
    }

    /// Every group that has room, and how much.
    pub(super) async fn free_in_groups(&self) -> Result<Vec<(GroupId, u64)>> {
        let (headers, mut found) = (self.read_all_headers().await?, Vec::new());
        for (id, mut free) in headers {
            if free.is_none() {
                free = self.lock_group(id, Busy::Wait).await?.map(|group| self.free_in(id, &group.header));
            }
            found.extend(free.filter(|free| *free > 0).map(|free| (id, free)));
        }
        Ok(found)
    }

    /// Those of `groups` whose headers show room for `blocks`. The emptiest come first.
    async fn groups_with_room(&self, groups: Range<u32>, blocks: u64) -> Result<Vec<GroupId>> {
        let mut found = Vec::new();
        for (id, free) in self.read_headers(groups).await? {
            let (free, space) = (free.unwrap_or(blocks), self.superblock.group_space(id).blocks);
            found.extend((free >= blocks).then_some((Reverse(eighths(free, space)), id)));
        }
        found.sort_unstable();
        Ok(found.into_iter().map(|(_, id)| id).collect())
    }

    /// Every group that has a mark for `unmap`, or may have.
    pub(super) async fn groups_to_unmap(&self) -> Result<Vec<GroupId>> {
        let mut found = Vec::new();
        for batch in batches(0..self.superblock.open_groups) {
            let has_mark = |_, header: &Block| header.group().unmap_marks.iter().any(|mark| *mark != 0);
            let headers = self.look_at_headers(batch, has_mark).await?.into_iter();
            found.extend(headers.filter(|(_, has_mark)| *has_mark != Some(false)).map(|(id, _)| id));
        }
        Ok(found)
    }

    /// How many blocks are free in each of `groups`.
    async fn read_headers(&self, groups: Range<u32>) -> Result<Vec<(GroupId, Option<u64>)>> {
        self.look_at_headers(groups, |id, header| self.free_in(id, header)).await
    }

    /// What `look` sees in each of `groups`, read without a lock. `None` stands for a header that does not
    /// verify. It is probably being written, so the group is still worth a look under its lock.
    async fn look_at_headers<T>(
        &self,
        groups: Range<u32>,
        look: impl Fn(GroupId, &Block) -> T,
    ) -> Result<Vec<(GroupId, Option<T>)>> {
        let start = self.superblock.group_header(GroupId(groups.start));
        let headers = self.read_table(Extent { start, blocks: groups.len() as u64 }).await?;
        Ok(groups
            .map(GroupId)
            .zip(headers)
            .map(|(id, it)| (id, it.map(|header| look(id, &header))))
            .collect())
    }

    fn free_in(&self, id: GroupId, header: &Block) -> u64 {
        self.superblock.group_space(id).blocks.saturating_sub(header.group().taken_blocks())
    }

    pub(super) async fn lock_group(&self, id: GroupId, busy: Busy) -> Result<Option<Group>> {
        let Some(guard) = self.lock_unless(busy, Lock::Group(id)).await? else { return Ok(None) };
        self.read_group(id, guard).await
    }

    async fn read_group(&self, id: GroupId, guard: Guard) -> Result<Option<Group>> {
        let header = self.read_block(self.superblock.group_header(id), BlockKind::Group, id.into()).await;
        Ok(self.or_skip(id, header)?.map(|header| Group { id, header, _guard: guard }))
    }

    /// Turns the error of a damaged group into `None`, and remembers the group. The damage has been logged,
    /// and the other groups still serve.
    pub(super) fn or_skip<T>(&self, id: GroupId, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(error) if error.is_damage() => {
                let is_new = self.pool.damaged_groups.borrow_mut().insert(id);
                // What could not be read may come back.
                if is_new && error.is_unreadable() {
                    let pool = self.pool.clone();
                    env::spawn(async move {
                        env::sleep(READ_PATIENCE).await;
                        pool.damaged_groups.borrow_mut().remove(&id);
                    });
                }
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Writes the group's header to its home, where other nodes look for room, and unlocks the group.
    pub(super) async fn close_group(&self, group: Group) -> Result<()> {
        Ok(self.journal.release(group.id.into()).await?)
    }

    /// The emptiest of the group's bitmaps that have `blocks` free, leaving out the `barren` ones, which
    /// turned out to have no piece that is long enough.
    fn emptiest_bitmap(&self, group: &Group, blocks: u64, barren: &[usize]) -> Option<usize> {
        let free_in = |index: &usize| {
            let space = self.superblock.bitmap_space(group.id, *index).blocks;
            space.saturating_sub(group.header.group().taken[*index].get().into())
        };
        (0..self.superblock.bitmaps_per_group())
            .filter(|index| free_in(index) >= blocks && !barren.contains(index))
            .min_by_key(|index| Reverse(eighths(free_in(index), BITMAP_BLOCKS)))
    }
}

/// Whether some member may be holding locks that it will be slow to give up.
pub(crate) fn is_stalled(view: &View) -> bool {
    view.members.iter().any(|member| member.standing != Standing::Active)
}

fn batches(groups: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    groups.clone().step_by(SCAN_GROUPS as usize).map(move |start| start..groups.end.min(start + SCAN_GROUPS))
}

/// Adds up the blocks of `trades`. A failure cuts none of the others short.
async fn side_by_side(trades: impl Iterator<Item = impl Future<Output = Result<u64>>>) -> Result<u64> {
    stream::iter(trades).buffer_unordered(TRADES_AT_ONCE).collect::<Vec<_>>().await.into_iter().sum()
}

/// Rounds how empty something is, so that a node stays where it is until elsewhere is much better.
fn eighths(free: u64, of: u64) -> u64 {
    (free * 8).div_ceil(of)
}
