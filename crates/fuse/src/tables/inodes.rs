//! The record of one of the kernel's inodes.
//!
//! A count of lookups is raised before its reply and lowered after its `FORGET`. So after a crash it can be too high,
//! which keeps a record for nothing, but never too low.

use allmend_format::FileId;
use bytes::Bytes;

use super::{Record, Tables};
use crate::protocol::abi::{Attr, NodeId};

pub(super) const WORDS: usize = 48;

// What a lookup of a known file touches is in the first cache line.
const ID: usize = 0;
const LOOKUPS: usize = 1;
const MODE: usize = 2;
const OWNER: usize = 3;
const SIZE: usize = 4;
/// Zero if it has no pages. Otherwise a state of the file of which they were true: its `ctime`, or a version with [`IS_VERSION`].
const PAGES: usize = 5;
const FILE: usize = 6;
const PARENT: usize = 8;
const NAME: usize = 9;
/// The last thread that may still be in a write, if any, and in the next word the end to which it raises the size.
const WRITER: usize = WORDS - 5;
/// The thread that has yet to store a size which it was sent, if any. It has the inode's lock, so there is only one.
const RESIZER: usize = WORDS - 3;
/// In the same word, for an inode that may have lost an ACL.
const LOST_ACL: u64 = 1 << 32;
/// Likewise, for one whose size a waiting read may have found too small.
const OLD_END: u64 = 1 << 40;
/// Likewise, for one whose writers would wait for a successor.
const TAILED: u64 = 1 << 41;
/// The last thread that may still be clearing pages, if any, and in the next word from which size on.
const TRUNCATOR: usize = WORDS - 2;

/// No `ctime` has this bit, so a release that knows only those finds that the pages do not match.
const IS_VERSION: u64 = 1 << 63;

/// In place of the size, for an inode that only keeps its id from being used: before its first `FORGET`, and after.
const DISOWNED: [u64; 2] = [u64::MAX, u64::MAX - 1];
/// In place of the name of a directory that the kernel has marked dead.
const DEAD: &[u8] = b".";

#[derive(Clone, Copy)]
pub struct InodeRecord(Record);

fn pair(high: u32, low: u32) -> u64 {
    u64::from(high) << 32 | u64::from(low)
}

fn stamp_of(attr: &Attr) -> u64 {
    (attr.ctime as u64).wrapping_mul(1_000_000_000).wrapping_add(attr.ctime_ns.into()).max(1)
}

impl Tables {
    pub(crate) fn add_inode(&self, id: NodeId, file: FileId, told: &Attr) -> InodeRecord {
        let [first, second]: [u64; 2] = zerocopy::transmute!(file);
        let (mode, owner) = (pair(told.rdev, told.mode), pair(told.uid, told.gid));
        let record = InodeRecord(self.inodes.add(&[id.0, 1, mode, owner, told.size, 0, first, second, 0, 0]));
        record.clear_truncator();
        record.clear_writer();
        record.0.set(RESIZER, 0);
        record
    }

    pub(crate) fn remove_inode(&self, record: InodeRecord) {
        self.inodes.remove(record.0);
    }

    pub(crate) fn inode_records(&self) -> impl Iterator<Item = InodeRecord> + use<> {
        self.inodes.records().map(InodeRecord)
    }
}

impl InodeRecord {
    pub fn id(self) -> NodeId {
        NodeId(self.0.get(ID))
    }

    pub fn file(self) -> FileId {
        zerocopy::transmute!([self.0.get(FILE), self.0.get(FILE + 1)])
    }

    pub fn lookups(self) -> u64 {
        self.0.get(LOOKUPS)
    }

    pub fn set_lookups(self, lookups: u64) {
        self.0.set(LOOKUPS, lookups);
    }

    pub fn disown(self) {
        self.0.set(SIZE, DISOWNED[0]);
    }

    pub fn is_disowned(self) -> bool {
        DISOWNED.contains(&self.0.get(SIZE))
    }

    /// For one that is disowned.
    pub fn note_forgetting(self) {
        self.0.set(SIZE, DISOWNED[1]);
    }

    pub fn is_being_forgotten(self) -> bool {
        self.0.get(SIZE) == DISOWNED[1]
    }

    /// As much of what the kernel was last told as a reply needs that only repeats it.
    pub fn told(self) -> Attr {
        let (mode, owner) = (self.0.get(MODE), self.0.get(OWNER));
        Attr {
            ino: self.file().block().0,
            size: self.0.get(SIZE),
            mode: mode as u32,
            rdev: (mode >> 32) as u32,
            nlink: 1,
            uid: (owner >> 32) as u32,
            gid: owner as u32,
            ..Attr::default()
        }
    }

    pub fn set_told(self, told: &Attr) {
        self.0.set(MODE, pair(told.rdev, told.mode));
        self.0.set(OWNER, pair(told.uid, told.gid));
        self.0.set(SIZE, told.size);
    }

    /// The directory in which it last had a name, and that name if it has it still.
    pub fn place(self) -> (Option<NodeId>, Option<Bytes>) {
        let name = Bytes::from_iter(self.0.bytes(NAME));
        (
            Some(NodeId(self.0.get(PARENT))).filter(|it| it.0 != 0),
            Some(name).filter(|it| !it.is_empty() && it != DEAD),
        )
    }

    pub fn mark_dead(self) {
        self.0.set_bytes(NAME, DEAD);
    }

    pub fn is_dead(self) -> bool {
        self.0.bytes(NAME).eq(DEAD.iter().copied())
    }

    pub fn set_name(self, parent: NodeId, name: &[u8]) {
        self.clear_name();
        self.0.set(PARENT, parent.0);
        self.0.set_bytes(NAME, name.get(..name.len().min(8 * (WRITER - NAME - 1))).unwrap_or_default());
    }

    pub fn clear_name(self) {
        self.0.set(NAME, 0);
    }

    pub fn resizer(self) -> Option<u32> {
        Some(self.0.get(RESIZER) as u32).filter(|thread| *thread != 0)
    }

    pub fn set_resizer(self, thread: u32) {
        self.0.set(RESIZER, self.0.get(RESIZER) & !u64::from(u32::MAX) | u64::from(thread));
    }

    pub fn may_have_lost_acl(self) -> bool {
        self.0.get(RESIZER) & LOST_ACL != 0
    }

    pub fn note_lost_acl(self) {
        self.0.set(RESIZER, self.0.get(RESIZER) | LOST_ACL);
    }

    pub fn has_old_end(self) -> bool {
        self.0.get(RESIZER) & OLD_END != 0
    }

    pub fn set_old_end(self, has: bool) {
        self.set_flag(OLD_END, has);
    }

    pub fn is_tailed(self) -> bool {
        self.0.get(RESIZER) & TAILED != 0
    }

    pub fn set_tailed(self, is: bool) {
        self.set_flag(TAILED, is);
    }

    fn set_flag(self, flag: u64, is_set: bool) {
        self.0.set(RESIZER, self.0.get(RESIZER) & !flag | if is_set { flag } else { 0 });
    }

    pub fn truncator(self) -> Option<(u32, u64)> {
        Some((self.0.get(TRUNCATOR) as u32, self.0.get(TRUNCATOR + 1))).filter(|(thread, _)| *thread != 0)
    }

    pub fn add_truncator(self, thread: u32, size: u64) {
        self.0.set(TRUNCATOR + 1, self.truncator().map_or(size, |(_, least)| least.min(size)));
        self.0.set(TRUNCATOR, thread.into());
    }

    pub fn clear_truncator(self) {
        self.0.set(TRUNCATOR, 0);
    }

    pub fn writer(self) -> Option<(u32, u64)> {
        Some((self.0.get(WRITER) as u32, self.0.get(WRITER + 1))).filter(|(thread, _)| *thread != 0)
    }

    pub fn set_writer(self, thread: u32, end: u64) {
        self.0.set(WRITER + 1, end);
        self.0.set(WRITER, thread.into());
    }

    pub fn clear_writer(self) {
        self.0.set(WRITER, 0);
    }

    pub fn may_have_pages(self) -> bool {
        self.0.get(PAGES) != 0
    }

    /// Notes that it has pages, which are true of the file since it had these attributes.
    pub fn set_pages(self, since: Option<&Attr>) {
        self.0.set(PAGES, since.map_or(0, stamp_of));
    }

    /// Notes that its pages, if it has any, are true of this durable `version` of the contents.
    pub fn date_pages(self, version: u64) {
        if self.may_have_pages() {
            self.0.set(PAGES, version | IS_VERSION);
        }
    }

    /// Whether a file that has these attributes and this `version` of its contents now is as it was when the pages were last true.
    pub fn pages_match(self, present: &Attr, version: u64) -> bool {
        [stamp_of(present), version | IS_VERSION].contains(&self.0.get(PAGES))
    }
}
