//! Quotas: their limits, and the counters of what each tree uses.
//!
//! Every inode has the [label](QuotaId) of the quota that it is charged to. Summed over all slots, the counters of a
//! label are exactly what the inodes with that label own. Limits and counters lie in the *quota file*, which has no
//! name: the root's inode points to it. Each [`Quota`] is one of its extended attributes, and its blocks are the
//! pages of counters, which are metadata under their slot's lock.

use std::fmt;
use std::iter::Sum;
use std::num::NonZeroU16;
use std::ops::{Add, AddAssign, Neg, Sub, SubAssign};

use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{I64, U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::block::{BODY_BYTES, view, view_mut};
use crate::inode::Inode;
use crate::trash::Policy;
use crate::{Block, Damage, FileId, Slot, Superblock};

/// How many quotas one page counts.
pub const PAGE_QUOTAS: usize = BODY_BYTES / size_of::<Counter>();

/// How many pages of counters a slot can have.
pub const PAGES_MAX: usize = 16;

/// The number of a quota, with which the inodes of its tree are labelled. Numbers are reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QuotaId(NonZeroU16);

impl QuotaId {
    /// Every number that a quota can have, in order.
    pub fn all() -> impl Iterator<Item = Self> {
        (1..=(PAGES_MAX * PAGE_QUOTAS) as u16).filter_map(NonZeroU16::new).map(Self)
    }

    /// Which of a slot's pages counts it.
    pub fn page(self) -> usize {
        self.index() / PAGE_QUOTAS
    }

    /// Its number.
    pub fn number(self) -> u16 {
        self.0.get()
    }

    pub(crate) fn is_possible(self) -> bool {
        self.page() < PAGES_MAX
    }

    fn index(self) -> usize {
        usize::from(self.0.get() - 1)
    }
}

impl fmt::Display for QuotaId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Room for a [`QuotaId`]. Zero stands for none.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(transparent)]
pub struct Label(U16);

impl Label {
    /// The quota that it names.
    pub fn get(self) -> Option<QuotaId> {
        NonZeroU16::new(self.0.get()).map(QuotaId)
    }
}

impl From<Option<QuotaId>> for Label {
    fn from(id: Option<QuotaId>) -> Self {
        Self(id.map_or(0, |id| id.0.get()).into())
    }
}

/// So many blocks and files. Sums saturate, since the figures may come from a damaged disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amount {
    /// Of data and of metadata, inodes included.
    pub blocks: i64,
    /// Of any kind.
    pub files: i64,
}

impl Amount {
    /// Nothing.
    pub const ZERO: Self = Self { blocks: 0, files: 0 };

    /// A file that is only its inode.
    pub const INODE: Self = Self { blocks: 1, files: 1 };

    /// So many blocks, and no file.
    pub fn of_blocks(blocks: u64) -> Self {
        Self { blocks: blocks.try_into().unwrap_or(i64::MAX), files: 0 }
    }

    /// What the file with `inode` is charged for.
    pub fn of(inode: &Inode) -> Self {
        Self::INODE + Self::of_blocks(inode.blocks.get())
    }

    /// Combines the blocks of the two, and their files.
    pub fn zip(self, other: Self, combine: impl Fn(i64, i64) -> i64) -> Self {
        Self { blocks: combine(self.blocks, other.blocks), files: combine(self.files, other.files) }
    }

    /// The fewer blocks of the two, and the fewer files.
    pub fn min(self, other: Self) -> Self {
        self.zip(other, i64::min)
    }

    /// The more blocks of the two, and the more files.
    pub fn max(self, other: Self) -> Self {
        self.zip(other, i64::max)
    }
}

impl Add for Amount {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.zip(other, i64::saturating_add)
    }
}

impl Sub for Amount {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.zip(other, i64::saturating_sub)
    }
}

impl Neg for Amount {
    type Output = Self;

    fn neg(self) -> Self {
        Self::ZERO - self
    }
}

impl AddAssign for Amount {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for Amount {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Sum for Amount {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::ZERO, Self::add)
    }
}

/// How much a tree may hold, with the trees within it. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// Counted as in [`Amount`].
    pub blocks: Option<u64>,
    /// Counted as in [`Amount`].
    pub files: Option<u64>,
}

/// Where a quota is in its life. At most one of a volume's quotas is being added or removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuotaState {
    /// Its tree is being given its label.
    Adding = 1,
    /// Its whole tree has its label.
    Active = 2,
    /// Its tree is being given the label of the quota around it.
    Removing = 3,
    /// It has no tree any more, but some files that have left the tree still have its label.
    Retired = 4,
}

/// One quota, as the quota file records it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quota {
    /// Its label.
    pub id: QuotaId,
    /// The directory at the top of its tree, which is itself charged to `outer`.
    pub top: FileId,
    /// The nearest quota around it.
    pub outer: Option<QuotaId>,
    /// What its tree may hold.
    pub limits: Limits,
    /// Where it is in its life.
    pub state: QuotaState,
    /// What its tree's trash keeps, if it has one.
    pub trash: Option<Policy>,
    /// Whether nobody has set it as a quota, so that it ends with its trash.
    pub is_only_for_trash: bool,
}

/// Follows a [`RawQuota`] that has a trash.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct RawTrash {
    keep_seconds: U32,
    min_age_seconds: U32,
    is_alone: u8,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct RawQuota {
    id: Label,
    outer: Label,
    top: FileId,
    /// All ones for no limit.
    blocks: U64,
    files: U64,
    state: u8,
}

impl Quota {
    /// The name of the attribute that records it.
    pub fn name(&self) -> String {
        self.id.to_string()
    }

    /// That attribute's value.
    pub fn encode(&self) -> Vec<u8> {
        let limit = |limit: Option<u64>| limit.unwrap_or(u64::MAX).into();
        let quota = RawQuota {
            id: Some(self.id).into(),
            outer: self.outer.into(),
            top: self.top,
            blocks: limit(self.limits.blocks),
            files: limit(self.limits.files),
            state: self.state as u8,
        };
        let trash = self.trash.map(|policy| RawTrash {
            keep_seconds: policy.keep_seconds.into(),
            min_age_seconds: policy.min_age_seconds.into(),
            is_alone: self.is_only_for_trash.into(),
        });
        [quota.as_bytes(), trash.as_slice().as_bytes()].concat()
    }

    /// Reads an attribute's value.
    pub fn decode(value: &[u8]) -> Result<Self, Damage> {
        let parse = || {
            let (raw, rest) = RawQuota::ref_from_prefix(value).ok()?;
            let trash = if rest.is_empty() { None } else { Some(RawTrash::ref_from_bytes(rest).ok()?) };
            let limit = |limit: U64| Some(limit.get()).filter(|limit| *limit != u64::MAX);
            let states = [QuotaState::Adding, QuotaState::Active, QuotaState::Removing, QuotaState::Retired];
            Some(Self {
                id: raw.id.get().filter(|id| id.is_possible())?,
                top: Some(raw.top).filter(|top| top.is_directory())?,
                outer: raw.outer.get(),
                limits: Limits { blocks: limit(raw.blocks), files: limit(raw.files) },
                state: states.into_iter().find(|state| *state as u8 == raw.state)?,
                trash: trash.map(|it| Policy {
                    keep_seconds: it.keep_seconds.get(),
                    min_age_seconds: it.min_age_seconds.get(),
                }),
                is_only_for_trash: trash.is_some_and(|it| it.is_alone != 0),
            })
        };
        parse().ok_or(Damage::Malformed("it records an impossible quota"))
    }
}

/// What one slot's owners have added to one label, less what they have taken away. It may be negative.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Counter {
    blocks: I64,
    files: I64,
}

impl Block {
    /// The counter of `id`, in the page that has it.
    pub fn counter(&self, id: QuotaId) -> Amount {
        let counter = view::<[Counter; PAGE_QUOTAS]>(self.body())[id.index() % PAGE_QUOTAS];
        Amount { blocks: counter.blocks.get(), files: counter.files.get() }
    }

    /// Sets the counter of `id`, in the page that has it.
    pub fn set_counter(&mut self, id: QuotaId, Amount { blocks, files }: Amount) {
        view_mut::<[Counter; PAGE_QUOTAS]>(self.body_mut())[id.index() % PAGE_QUOTAS] =
            Counter { blocks: blocks.into(), files: files.into() };
    }
}

impl Superblock {
    /// Which block of the quota file is that `page` of the counters of `slot`. Every possible slot has its pages from
    /// the start, so that growing the volume need not know of them.
    pub fn counter_page(&self, page: usize, slot: Slot) -> u64 {
        page as u64 * u64::from(self.slots_max) + u64::from(slot.0)
    }

    /// The slot whose counters are in the quota file's block `index`.
    pub fn counter_page_owner(&self, index: u64) -> Slot {
        Slot((index % u64::from(self.slots_max)) as u16)
    }
}

impl Inode {
    /// The label that this directory gives to what is made in it.
    pub fn handed_down(&self) -> Option<QuotaId> {
        self.inner_quota.get().or(self.quota.get())
    }

    /// In the root's inode, the quota file, if there has ever been a quota.
    pub fn quota_file(&self) -> Option<FileId> {
        Some(self.quota_file).filter(|file| file.block().0 != 0)
    }

    /// Points the root's inode to the quota file.
    pub fn set_quota_file(&mut self, file: Option<FileId>) {
        self.quota_file = file.unwrap_or(zerocopy::FromZeros::new_zeroed());
    }
}
