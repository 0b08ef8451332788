//! The record of each open descriptor: enough to open it again, and to tell whose it is.

use std::rc::Rc;

use allmend_env::{Instant, now};
use allmend_fs::{EXECUTE, FileId, READ, WRITE};
use zerocopy::FromBytes;

use super::admission::Kind;
use super::{Member, RESENT, Succession};
use crate::cache::inodes::Inode;
use crate::calls::compat::io_uring::RingRecord;
use crate::calls::handles::rights_for;
use crate::calls::{Adapter, Answer};
use crate::protocol::abi::{Attr, NodeId, Opcode, OpenOut};
use crate::protocol::reply::Reply;
use crate::protocol::request::Request;
use crate::tables::{Field, Record};

const HANDLE: usize = 0;
const INODE: usize = 1;
/// The flags of its `open`, with those below in the high half.
const FLAGS: usize = 2;
const OPENER: usize = 3;
/// The number of the request that opened it. If that is sent again, the kernel has never had the descriptor.
const REQUEST: usize = 4;
/// See [`Handle::losses_seen`](allmend_fs::Handle::losses_seen). The high half is [`Descriptor::inherited_losses`].
const LOSSES: usize = 5;
/// Who last took a lock through it.
const LOCKER: usize = 6;
/// The file's `mtime` when it was opened or handed over. Older releases tell by that whether a program has been written to.
const MODIFIED: usize = 7;

/// The words of its annex: when [`OPENER`] and [`LOCKER`] called, or an earlier time.
const OPENED_AT: usize = 0;
const LOCKED_AT: usize = 1;

/// A directory has no other flags. An NFS server has opened this one for a listing.
pub(super) const IS_SERVED: u32 = libc::O_PATH as u32;
const IS_UNNAMED: u64 = 1 << 32;
const HAS_LOCKS: u64 = 1 << 33;
/// Its locks are lost, and every call through it fails.
const IS_BARRED: u64 = 1 << 34;
/// A write through it is lost, and its close fails in the processes that had it then.
const HAS_LOST_WRITE: u64 = 1 << 35;
/// No node of this mount has had to drop a write since it was opened, so whatever its file counts is no matter for its close.
const IS_SOUND: u64 = 1 << 40;
/// Its next `WRITE` is the first of a call.
const IS_BETWEEN_CALLS: u64 = 1 << 41;
/// A program runs through it, and its version is in the annex of programs.
const HAS_VERSION: u64 = 1 << 48;
/// It has come with its file, and its `open` may not have returned.
const IS_OPENING: u64 = 1 << 49;
/// These two are its [`RingRecord`].
const MAY_BE_CONTINUED: u64 = 1 << 56;
const IS_POSITION_IN_DOUBT: u64 = 1 << 57;

#[derive(Clone, Copy)]
pub struct Descriptor(pub Record);

fn modified(attr: &Attr) -> u64 {
    (attr.mtime as u64).wrapping_mul(1_000_000_000).wrapping_add(attr.mtime_ns.into())
}

impl Descriptor {
    pub fn handle(self) -> u64 {
        self.0.get(HANDLE)
    }

    pub fn inode(self) -> NodeId {
        NodeId(self.0.get(INODE))
    }

    pub fn flags(self) -> u32 {
        self.0.get(FLAGS) as u32
    }

    pub fn opener(self) -> Member {
        Member::from_word(self.0.get(OPENER))
    }

    pub fn request(self) -> u64 {
        self.0.get(REQUEST)
    }

    pub fn losses_seen(self) -> u32 {
        self.0.get(LOSSES) as u32
    }

    pub fn set_modified(self, attr: &Attr) {
        self.0.set(MODIFIED, modified(attr));
    }

    /// Whether it allows a shared writable mapping.
    pub fn can_store(self) -> bool {
        rights_for(self.flags()) == READ | WRITE
    }

    pub fn may_be_in_a_call(self) -> bool {
        !self.has(IS_BETWEEN_CALLS)
    }

    pub fn ring_use(self) -> RingRecord {
        RingRecord {
            may_be_continued: self.has(MAY_BE_CONTINUED),
            is_position_in_doubt: self.has(IS_POSITION_IN_DOUBT),
        }
    }

    pub fn is_unnamed(self) -> bool {
        self.has(IS_UNNAMED)
    }

    /// Who last took a lock through it, if it holds any.
    pub fn locker(self) -> Option<Member> {
        self.has(HAS_LOCKS).then(|| Member::from_word(self.0.get(LOCKER)))
    }

    /// How many of its file's losses since [`Descriptor::losses_seen`] are no matter for its close: those from before it was
    /// opened, and those that the takeovers of this mount have counted. `None` stands for all.
    pub fn inherited_losses(self) -> Option<u32> {
        (!self.has(IS_SOUND)).then(|| (self.0.get(LOSSES) >> 32) as u32)
    }

    pub fn inherit_loss(self) {
        self.0.set(LOSSES, self.0.get(LOSSES).wrapping_add(1 << 32));
    }

    /// Whether some calls through it fail.
    pub fn is_barred(self) -> bool {
        self.has(IS_BARRED | HAS_LOST_WRITE)
    }

    pub fn lose_write(self) {
        self.0.set(FLAGS, self.0.get(FLAGS) | HAS_LOST_WRITE);
    }

    pub fn set_opening(self, is: bool) {
        self.0.set(FLAGS, self.0.get(FLAGS) & !IS_OPENING | if is { IS_OPENING } else { 0 });
    }

    pub fn bar(self) {
        self.0.set(FLAGS, self.0.get(FLAGS) & !HAS_LOCKS | IS_BARRED);
    }

    fn has(self, flag: u64) -> bool {
        self.0.get(FLAGS) & flag != 0
    }
}

/// The inodes that the kernel has open.
pub fn open_inodes(tables: &crate::tables::Tables) -> rustc_hash::FxHashSet<NodeId> {
    tables.handles.records().map(|record| Descriptor(record).inode()).collect()
}

/// The threads that have taken locks through descriptors that are still open, and hold them or have lost them.
pub fn lockers(tables: &crate::tables::Tables) -> rustc_hash::FxHashSet<u32> {
    let locked = tables.handles.records().filter(|it| Descriptor(*it).has(HAS_LOCKS | IS_BARRED));
    locked.map(|it| Member::from_word(it.get(LOCKER)).thread).collect()
}

impl Succession {
    /// When the opener and the last locker of `descriptor` were known to have their ids.
    pub(super) fn times_of(&self, descriptor: Descriptor) -> [Instant; 2] {
        let annex = self.tables.handles_annex.beside(&self.tables.handles, descriptor.0);
        [OPENED_AT, LOCKED_AT].map(|word| Instant::from_nanos(annex.map_or(0, |it| it.get(word))))
    }

    /// Notes the `version` of the program that runs through `descriptor`.
    pub(super) fn note_version(&self, Descriptor(record): Descriptor, version: u64) {
        if let Some(annex) = self.tables.programs_annex.beside(&self.tables.handles, record) {
            annex.set(0, version);
            record.set(FLAGS, record.get(FLAGS) | HAS_VERSION);
        }
    }

    /// Whether a file with these attributes and this `version` is still the program that was started through `descriptor`.
    pub(super) fn is_same_program(&self, descriptor: Descriptor, attr: &Attr, version: u64) -> bool {
        match self.tables.programs_annex.beside(&self.tables.handles, descriptor.0) {
            Some(annex) if descriptor.has(HAS_VERSION) => annex.get(0) == version,
            _ => descriptor.0.get(MODIFIED) == modified(attr),
        }
    }

    fn note_time(&self, record: Record, word: usize) {
        self.tables
            .handles_annex
            .beside(&self.tables.handles, record)
            .inspect(|it| it.set(word, now().as_nanos()));
    }

    /// Must come before any record of who depends on a write is taken out, since that write may have been dropped.
    pub(super) fn note_dropped_writes(&self, fs: &allmend_fs::Fs) {
        if self.losses_told.replace(fs.losses_told()) != fs.losses_told() {
            self.descriptors.borrow().values().for_each(|it| it.0.set(FLAGS, it.0.get(FLAGS) & !IS_SOUND));
        }
    }

    pub(super) fn descriptor_refuses(&self, handle: u64, kind: Kind, thread: u32) -> bool {
        self.descriptors.borrow().get(&handle).is_some_and(|it| {
            it.has(IS_BARRED) || it.has(HAS_LOST_WRITE) && kind == Kind::Sync && self.jobs.is_elder(thread)
        })
    }

    /// Whether a file server's client may count on a lock that `descriptor` has lost. Its record then stays until the close.
    pub(super) fn misleads_client(&self, descriptor: Descriptor) -> bool {
        self.precautions.is_exported && descriptor.has(IS_BARRED)
    }

    /// Whether `thread` serves such a client. It must change nothing, since a lock can guard other files than its own.
    pub(super) fn serves_misled_client(&self, thread: u32) -> bool {
        let server = std::cell::LazyCell::new(|| self.jobs.member(thread).thread);
        let is_its = |it: &Descriptor| Member::from_word(it.0.get(LOCKER)).thread == *server;
        self.descriptors.borrow().values().any(|it| self.misleads_client(*it) && is_its(it))
    }

    pub(super) fn inode_of(&self, handle: u64) -> Option<NodeId> {
        self.descriptors.borrow().get(&handle).map(|it| it.inode())
    }

    pub(super) fn descriptors_of(&self, inode: &Inode) -> Vec<Descriptor> {
        self.descriptors.borrow().values().filter(|it| it.inode() == inode.id).copied().collect()
    }

    pub(super) fn remove_descriptor(&self, handle: u64) {
        let mut all = self.descriptors.borrow_mut();
        let Some(descriptor) = all.remove(&handle) else { return };
        if descriptor.is_barred() {
            self.has_barred_descriptors.set(all.values().any(|it| it.is_barred()));
        }
        self.forget_stores(descriptor);
        self.tables.handles.remove(descriptor.0);
        self.locks.remove_all_of(handle);
    }
}

impl Adapter {
    /// Notes that the file of `inode` has had a name, so that no successor lets it be linked once it has lost that.
    pub(in crate::calls) fn record_first_link(&self, inode: &Inode) {
        let descriptors = self.succession.get().into_iter().flat_map(|it| it.descriptors_of(inode));
        descriptors.for_each(|Descriptor(record)| record.set(FLAGS, record.get(FLAGS) & !IS_UNNAMED));
    }

    /// Brings the [`RingRecord`] of the descriptor `handle` up to date.
    pub(in crate::calls) fn record_ring_use(&self, handle: u64) {
        let descriptor = self.succession.get().and_then(|it| it.descriptors.borrow().get(&handle).copied());
        if let (Some(Descriptor(record)), Ok(open)) = (descriptor, self.handle(handle)) {
            let RingRecord { may_be_continued, is_position_in_doubt } = open.ring.record();
            let flags = MAY_BE_CONTINUED * u64::from(may_be_continued)
                + IS_POSITION_IN_DOUBT * u64::from(is_position_in_doubt);
            record.set(FLAGS, record.get(FLAGS) & !(MAY_BE_CONTINUED | IS_POSITION_IN_DOUBT) | flags);
        }
    }

    /// Whether a shared writable mapping can be made of `descriptor` on this mount.
    pub(super) fn can_store(&self, descriptor: Descriptor) -> bool {
        self.cache.features.maps_direct_files && descriptor.can_store()
    }

    /// Whether the descriptor `handle` of `inode` would cost its job something if the node were fenced.
    pub(super) fn has_locks_or_pages(
        &self,
        succession: &Succession,
        inode: NodeId,
        handle: Option<u64>,
    ) -> bool {
        let has_pages = || self.inode(inode).is_ok_and(|it| it.record.is_some_and(|it| it.may_have_pages()));
        let descriptor = handle.and_then(|handle| succession.descriptors.borrow().get(&handle).copied());
        descriptor.is_some_and(|it| it.has(HAS_LOCKS) || has_pages())
    }

    pub(super) fn index_descriptors(&self, succession: &Succession) {
        for descriptor in succession.descriptors.borrow().values().filter(|it| self.can_store(**it)) {
            succession.watch_for_stores(*descriptor);
        }
        for descriptor in succession.descriptors.borrow().values().filter(|it| it.has(IS_OPENING)) {
            succession.openings.begin(descriptor.opener().thread, *descriptor);
        }
        let entry = |it: &Descriptor| Some((it.locker().and(self.file_of(it.inode()))?, it.handle()));
        succession.lockers.replace(succession.descriptors.borrow().values().filter_map(entry).collect());
    }

    /// An `fcntl` lock ends by an unlock or a close through any descriptor of its `file`.
    fn record_unlocks(&self, succession: &Succession, file: FileId) {
        let has_none =
            |(_, handle): &_| self.handle(*handle).is_ok_and(|it| !self.fs.holds_locks(&it.handle));
        for (_, handle) in succession.lockers.borrow_mut().extract_if((file, 0)..=(file, u64::MAX), has_none)
        {
            if let Some(Descriptor(record)) = succession.descriptors.borrow().get(&handle) {
                record.set(FLAGS, record.get(FLAGS) & !HAS_LOCKS);
            }
        }
    }

    /// Notes what `answer` does to a descriptor of `inode`. `through` is the one that the request has come through.
    pub(super) fn record_descriptor(
        &self,
        succession: &Succession,
        opcode: Opcode,
        through: Option<u64>,
        inode: Option<&Rc<Inode>>,
        request: &Request,
        answer: &Answer,
    ) {
        let caller = || succession.jobs.member(request.header.thread).to_word();
        let opened = match (opcode, answer, through) {
            (Opcode::Open | Opcode::Opendir, Ok(Reply::Small(bytes, _)), _) => {
                OpenOut::read_from_prefix(bytes).expect("it answers an open").0.handle
            }
            (_, Ok(Reply::Created(_, opened)), _) => opened.handle,
            (Opcode::Release | Opcode::Releasedir, _, Some(handle)) => {
                let descriptor = succession.descriptors.borrow().get(&handle).copied();
                if let Some((inode, descriptor)) = inode.zip(descriptor) {
                    self.record_stores_seen(inode, descriptor);
                }
                inode.inspect(|it| _ = succession.lockers.borrow_mut().remove(&(it.file.id, handle)));
                succession.openings.release(handle);
                return succession.remove_descriptor(handle);
            }
            (Opcode::Setlk | Opcode::Setlkw | Opcode::Flush | Opcode::Fsync, _, Some(handle)) => {
                let descriptor = succession.descriptors.borrow().get(&handle).copied();
                let Some((Descriptor(record), open)) = descriptor.zip(self.handle(handle).ok()) else {
                    return;
                };
                let holds = self.fs.holds_locks(&open.handle);
                if holds && matches!(opcode, Opcode::Setlk | Opcode::Setlkw) && answer.is_ok() {
                    record.set(LOCKER, caller());
                    succession.note_time(record, LOCKED_AT);
                }
                if holds {
                    record.set(FLAGS, record.get(FLAGS) | HAS_LOCKS);
                    succession.lockers.borrow_mut().insert((open.handle.file(), handle));
                }
                if Descriptor(record).losses_seen() != open.handle.losses_seen() {
                    record.set(LOSSES, open.handle.losses_seen().into());
                }
                return self.record_unlocks(succession, open.handle.file());
            }
            (Opcode::Write, _, Some(handle)) => {
                if let (Some(Descriptor(record)), Ok(open)) =
                    (succession.descriptors.borrow().get(&handle), self.handle(handle))
                {
                    let flag = if open.may_be_in_a_call.get() { 0 } else { IS_BETWEEN_CALLS };
                    record.set(FLAGS, record.get(FLAGS) & !IS_BETWEEN_CALLS | flag);
                }
                return;
            }
            _ => return,
        };
        let inode = inode.expect("the kernel is being given it");
        if inode.filled.is_empty() {
            inode.record.inspect(|record| record.set_pages(None));
        }
        let (flags, losses) = match self.handle(opened) {
            Ok(open) => (
                open.flags.into(),
                u64::from(open.handle.earlier_losses()) << 32 | u64::from(open.handle.losses_seen()),
            ),
            Err(_) if self.handles.directory(opened).is_ok_and(|it| it.served.get().is_some()) => {
                (IS_SERVED.into(), 0)
            }
            Err(_) => (0, 0),
        };
        let flags =
            flags | IS_SOUND | IS_BETWEEN_CALLS | if opcode == Opcode::Tmpfile { IS_UNNAMED } else { 0 };
        let (unique, opener, header) = (request.header.unique & !RESENT, caller(), succession.tables.header);
        header.set(Field::LastHandle, opened.max(header.get(Field::LastHandle)));
        let words =
            [opened, inode.id.0, flags, opener, unique, losses, opener, modified(&inode.attributes.told())];
        let record = succession.tables.handles.add(&words);
        succession.note_time(record, OPENED_AT);
        if let Some(program) = self.handle(opened).ok().filter(|it| rights_for(it.flags) == EXECUTE) {
            succession.note_version(Descriptor(record), program.handle.version_at_open());
        }
        succession.descriptors.borrow_mut().insert(opened, Descriptor(record));
        if opcode == Opcode::Create {
            succession.openings.begin(request.header.thread, Descriptor(record));
        }
        if self.can_store(Descriptor(record)) {
            succession.watch_for_stores(Descriptor(record));
        }
    }
}
