//! The files that have grown while their kernel had no node, and so heard nothing of it.
//!
//! `copy_file_range` cuts its length by the kernel's size, and only then comes to the read gate. If nothing is left, it returns 0
//! without a request. The gate cannot tell it from a `read`, and can only let it go on or fail it. So **a read that has waited
//! at the gate fails if its file has grown unannounced.** Growth counts as announced if every extender has provably waited until
//! this node had raised the size: for the trustees of an upgrade, or for a dead node's pin (`cache/tails.rs`). A killed one has not,
//! nor has one whose node has gone.
//!
//! An old end is recorded before the size is raised, since the next successor could not find it again.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use allmend_env::{Instant, now, reached, spawn};
use allmend_fs::{EXTENDER_WAIT_MAX, WRITE};
use futures::{StreamExt, stream};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Succession;
use super::descriptors::Descriptor;
use super::resuming::AT_ONCE;
use crate::cache::inodes::Inode;
use crate::cache::pages::WHOLE_FILE;
use crate::calls::Adapter;
use crate::calls::handles::rights_for;
use crate::protocol::abi::NodeId;
use crate::tables::Field;
use crate::tables::inodes::InodeRecord;

#[derive(Default)]
pub(super) struct Ends {
    /// What the kernel had for each open inode when this node came.
    sizes: RefCell<FxHashMap<NodeId, u64>>,
    /// The inodes for which that was not too much.
    unshrunk: RefCell<FxHashSet<NodeId>>,
    /// Those whose attributes needed no change once they were open again. Any later change comes as news.
    current: RefCell<FxHashSet<NodeId>>,
    old: RefCell<BTreeMap<u64, OldEnd>>,
    raised_at: Cell<Instant>,
    /// The inodes that the last node had pinned as tails.
    tailed: RefCell<Vec<InodeRecord>>,
}

struct OldEnd {
    /// The file's `st_ino`.
    number: u64,
    record: InodeRecord,
    /// Whether this node has found it, and has the file open. Otherwise nothing can show that the growth was announced.
    is_fresh: bool,
    /// Whether a call that begins now cannot find it any more.
    is_raised: bool,
}

/// What the read gate needs to know, as of one moment.
#[derive(Default)]
pub struct OldEnds {
    numbers: FxHashSet<u64>,
    raised: Vec<NodeId>,
}

impl OldEnds {
    /// Whether there are none, so that the gate may open.
    pub fn is_empty(&self) -> bool {
        self.numbers.is_empty()
    }

    /// Whether the reads of the file with this `st_ino` must fail.
    pub fn contains(&self, number: u64) -> bool {
        self.numbers.contains(&number)
    }

    /// Whether some would be over once the reads that are waiting now have been answered.
    pub fn has_raised(&self) -> bool {
        !self.raised.is_empty()
    }
}

fn reads(descriptor: &Descriptor) -> bool {
    rights_for(descriptor.flags()) != WRITE
}

impl Ends {
    pub fn note_size(&self, inode: NodeId, size: u64) {
        self.sizes.borrow_mut().insert(inode, size);
    }

    /// For an `inode` that is open again and needs no news of its file, which has this `size`.
    pub fn note_current(&self, inode: &Inode, size: u64) {
        let may_have_risen = inode.record.is_none_or(|it| it.writer().is_some());
        if self.sizes.borrow().get(&inode.id) == Some(&size) && !may_have_risen {
            self.current.borrow_mut().insert(inode.id);
        }
    }

    pub fn is_current(&self, inode: &Inode) -> bool {
        self.current.borrow().contains(&inode.id)
    }

    /// For a `descriptor` whose file has just been opened again, and has this `size`. A size that was not seen may be any.
    pub fn compare(&self, inode: &Inode, descriptor: Descriptor, size: u64) {
        let seen = self.sizes.borrow().get(&inode.id).copied();
        if seen.unwrap_or(0) < size && reads(&descriptor) {
            inode.record.inspect(|record| self.add(*record, true));
        }
        if seen.is_some_and(|seen| seen <= size) {
            self.unshrunk.borrow_mut().insert(inode.id);
        }
    }

    /// For an `inode` whose file cannot be opened for now. Its reads fail until [`Ends::note_raised`].
    pub fn note_unopened(&self, inode: &Inode, descriptors: &[Descriptor]) {
        let is_read = descriptors.iter().any(reads);
        inode.record.filter(|_| is_read).inspect(|record| self.add(*record, false));
        self.old.borrow_mut().entry(inode.id.0).and_modify(|it| (it.is_fresh, it.is_raised) = (false, false));
    }

    /// For one that is about to be disowned, which raises its size.
    pub fn note_lost(&self, inode: &Inode, descriptors: &[Descriptor]) {
        self.note_unopened(inode, descriptors);
        self.note_raised(inode.id);
    }

    pub fn note_raised(&self, inode: NodeId) {
        self.old.borrow_mut().entry(inode.0).and_modify(|it| it.is_raised = true);
    }

    /// Those of the `open` inodes whose sizes may be too large. It ends the comparing.
    pub fn shrunk_among(&self, mut open: Vec<std::rc::Rc<Inode>>) -> Vec<std::rc::Rc<Inode>> {
        let (_, _, unshrunk) = (self.sizes.take(), self.current.take(), self.unshrunk.take());
        open.retain(|inode| !unshrunk.contains(&inode.id));
        open
    }

    /// One that is not fresh needs no raise of its own, since the takeover gives every open inode its size.
    fn add(&self, record: InodeRecord, is_fresh: bool) {
        record.set_old_end(true);
        let end = OldEnd { number: record.file().block().0, record, is_fresh, is_raised: !is_fresh };
        self.old.borrow_mut().entry(record.id().0).or_insert(end);
    }

    fn remove(&self, is_over: impl Fn(NodeId, &OldEnd) -> bool) {
        for (id, end) in self.old.borrow_mut().extract_if(.., |id, end| is_over(NodeId(*id), end)) {
            // The kernel may have forgotten the inode meanwhile.
            if end.record.id().0 == id {
                end.record.set_old_end(false);
            }
        }
    }
}

impl Succession {
    pub(super) fn inherit_old_ends(&self) {
        for record in self.tables.inode_records() {
            if record.has_old_end() {
                self.ends.add(record, false);
            }
            self.ends.tailed.borrow_mut().extend(record.is_tailed().then_some(record));
        }
    }

    /// For a successor whose trustees have had the open files until now. They have kept extenders waiting, if it was prompt.
    pub(super) fn note_trust_kept(&self) {
        let entrusted_at = Instant::from_nanos(self.tables.header.get(Field::EntrustedAt));
        // Their clocks may be faster.
        if self.ends.raised_at.get() < entrusted_at + EXTENDER_WAIT_MAX * 19 / 20 {
            self.ends.remove(|_, end| end.is_fresh);
        }
    }
}

impl Adapter {
    /// Gives the kernel the sizes that it has missed.
    pub(super) async fn raise_old_ends(&self, succession: &Succession) {
        let ends = &succession.ends;
        let fresh =
            Vec::from_iter(ends.old.borrow().iter().filter(|it| it.1.is_fresh).map(|it| NodeId(*it.0)));
        let raise = async |id| {
            reached("a file had grown without its kernel's knowledge");
            let inode = self.inode(id).expect("it is open");
            // Its last page would show zeros past the old end.
            self.cache.drop_pages(&inode.file, WHOLE_FILE, |other| other.id == id).await;
            match self.fs.getattr(inode.file.id).await {
                Ok(attr) => self.cache.raise_unless_current(&inode.file, attr.size).await,
                Err(_) => _ = ends.old.borrow_mut().entry(id.0).and_modify(|it| it.is_fresh = false),
            }
            ends.note_raised(id);
        };
        stream::iter(fresh).for_each_concurrent(AT_ONCE, raise).await;
        ends.raised_at.set(now());
        // An extender that ends from now on does so after each waiting read has begun.
        if ends.old.borrow().values().any(|end| end.is_fresh) {
            let abandoned = self.fs.files_abandoned(&succession.predecessors).await;
            for end in ends.old.borrow_mut().values_mut() {
                end.is_fresh &= abandoned.as_ref().is_some_and(|files| !files.contains(&end.record.file()));
            }
        }
        let was_tailed = |end: &OldEnd| end.is_fresh && end.record.is_tailed();
        if ends.old.borrow().values().any(was_tailed) && self.is_last_node_retained(succession).await {
            reached("the writers of a file had waited for its reader's successor");
            ends.remove(|_, end| was_tailed(end));
        }
    }

    /// Whether the writers of its tails still wait. Whoever has stopped has had a view that no longer lists it.
    pub(super) async fn is_last_node_retained(&self, succession: &Succession) -> bool {
        let (cluster, last) = (self.fs.cluster(), succession.predecessors.first());
        cluster.read_view_number().await.is_ok()
            && last.is_some_and(|it| cluster.view().retained.contains(it))
    }

    /// Must come before this node is recorded as the one that has served last, since the pins of that one are gone.
    pub(super) fn begin_pinning_tails(&self, succession: &Succession) {
        succession.ends.tailed.take().into_iter().for_each(|record| record.set_tailed(false));
        let (cache, fs) = (self.cache.clone(), self.fs.clone());
        spawn(async move {
            let pin = async {
                loop {
                    cache.pin_tails(&fs).await;
                }
            };
            tokio::select! { biased; _ = fs.stopped() => {}, () = pin => {} }
        });
    }

    /// The files whose reads must fail at the gate. There may be some from the end of [`Adapter::take_over`] on.
    pub fn old_ends(&self) -> OldEnds {
        let Some(succession) = self.succession.get() else { return OldEnds::default() };
        let old = succession.ends.old.borrow();
        OldEnds {
            numbers: old.values().map(|it| it.number).collect(),
            raised: old.iter().filter(|it| it.1.is_raised).map(|it| NodeId(*it.0)).collect(),
        }
    }

    /// Says that every read has been answered that was waiting at the gate when `ends` were asked for.
    pub fn outlive(&self, ends: &OldEnds) {
        if ends.has_raised() {
            self.succession().ends.remove(|id, _| ends.raised.binary_search_by_key(&id.0, |it| it.0).is_ok());
        }
    }
}
