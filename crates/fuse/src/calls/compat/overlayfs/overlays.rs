//! Not contradicting an overlay about a name that it is changing itself.
//!
//! An overlay keeps one dentry of ours for each of its own, and has that looked up again at each use, with no lock. Any other
//! answer than its inode makes the call say `ESTALE`, and unhashes our dentry (`ovl_revalidate_real`). If that has just been
//! renamed, the next rename leaves it behind under a wrong name, and the file is stale for good.
//!
//! So a walk that meets a removal or a rename on this node gets the inode that it has in hand, as on a local file system. The
//! kernel only compares that answer with its dentry, so a wrong one gives nobody a file.
//!
//! An overlay also acts with the capabilities of whoever has mounted it, which `/proc` does not show. It does so in the caller's
//! name in a directory called `work` or `index`, of mode 0, and elsewhere in the mounter's.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{Instant, now, sleep};
use allmend_fs::SetAttr;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::io::Errno;

use crate::cache::inodes::{Inode, Name, OverlaysCopy};
use crate::cache::receipts::Receipt;
use crate::calls::compat::overlayfs::overlay_copies::is_metacopy_mark;
use crate::calls::dentries::sightings::make_room;
use crate::calls::{Adapter, errno};
use crate::kernel::Sight;
use crate::protocol::abi::{NodeId, Opcode, XattrIn};
use crate::protocol::request::Request;

const LOOK_EVERY: Duration = Duration::from_millis(1);

/// The names that calls here have taken from inodes which the kernel still has.
#[derive(Default)]
pub struct Overlays {
    /// Nothing is kept until an overlay has shown itself.
    is_met: Cell<bool>,
    taken: RefCell<FxHashMap<Name, Taken>>,
    /// The threads whose requests are an overlay's own.
    borrowers: RefCell<FxHashSet<u32>>,
}

/// A change that can cost a file its set-ID bits.
pub enum SetIdChange {
    Owner,
    Size,
    Acl,
}

/// While this lasts, a thread has the capabilities of an overlay's mounter.
pub struct Loan<'a>(&'a Overlays, u32);

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        self.0.borrowers.borrow_mut().remove(&self.1);
    }
}

struct Taken {
    inode: Weak<Inode>,
    since: Instant,
    /// `None` until the call has its reply.
    receipt: Option<Rc<Receipt>>,
}

/// What an overlay may have under a name, other than what is there.
pub enum InHand {
    Former(Rc<Inode>),
    /// The name has another inode, which the overlay may lack until this is in. A second try before then would fail too.
    Unknown(Rc<Receipt>),
}

/// A call that takes names away. It must be dropped just before the reply.
pub struct Taking<'a> {
    adapter: &'a Adapter,
    names: Vec<Name>,
    thread: u32,
}

impl Overlays {
    pub fn is_met(&self) -> bool {
        self.is_met.get()
    }

    pub fn has_lent_to(&self, thread: u32) -> bool {
        self.borrowers.borrow().contains(&thread)
    }

    pub fn note_met(&self) {
        self.is_met.set(true);
    }
}

impl Drop for Taking<'_> {
    fn drop(&mut self) {
        for name in &self.names {
            if let Some(taken) = self.adapter.overlays.taken.borrow_mut().get_mut(name) {
                taken.receipt = Some(self.adapter.cache.receipts.expect(self.thread));
            }
        }
    }
}

/// Fails if `name` would enter a file into an overlay's index, which is `dir`. The overlay would demand one inode for all its
/// names. It would call them stale, and could not be mounted again. Such a name is a file handle that begins with a magic number.
pub fn guard_overlays_index(dir: &Inode, name: &[u8]) -> Result<(), Errno> {
    let is_entry = name.starts_with(b"00fb")
        && dir.attributes.told().mode & 0o777 == 0
        && dir.name().is_some_and(|(_, name)| name == "index");
    if is_entry { Err(Errno::XDEV) } else { Ok(()) }
}

impl Adapter {
    /// An overlay asks for its attributes when it is mounted, and for each directory that it finds.
    fn note_overlays_attribute(&self, name: &[u8]) {
        if name.starts_with(b"trusted.overlay.") || name.starts_with(b"user.overlay.") {
            self.overlays.note_met();
            self.succession.get().inspect(|it| it.note_overlay());
        }
    }

    /// Whether `request` may have more capabilities than its thread is seen to have.
    pub(in crate::calls) fn may_be_overlays_own(&self, opcode: Opcode, request: &Request) -> bool {
        let name_of = |id| self.inode(id).ok()?.name();
        let is_closed = |id| self.inode(id).is_ok_and(|it| it.attributes.told().mode & 0o777 == 0);
        let is_work =
            |id| is_closed(id) && name_of(id).is_some_and(|(_, name)| name == "work" || name == "index");
        use Opcode::*;
        if matches!(opcode, Getxattr | Setxattr) {
            self.note_overlays_attribute(request.rest().get(size_of::<XattrIn>()..).unwrap_or_default());
        }
        let is_judged = matches!(
            opcode,
            Create
                | Mkdir
                | Mknod
                | Symlink
                | Open
                | Opendir
                | Link
                | Rename
                | Rename2
                | Unlink
                | Rmdir
                | Setattr
                | Getxattr
                | Setxattr
                | Removexattr
        ) || opcode == Lookup
            && self.inode(request.inode()).is_ok_and(|dir| dir.attributes.told().mode & 0o111 != 0o111);
        if is_judged && self.overlays.is_met() && self.sender(request).may_have_loan() {
            return true;
        }
        // Not only once one is met: an overlay may be older than this process.
        is_work(request.inode())
            || name_of(request.inode())
                .is_some_and(|(parent, name)| name.starts_with(b"#") && is_work(parent))
            || matches!(opcode, Rename | Rename2) && request.peek().is_ok_and(|id| is_work(NodeId(id)))
    }

    /// Fails if an overlay is linking a file whose bytes are still in its lower layer. It would demand one inode for both
    /// names (`ovl_verify_inode`), and call one of them stale for good.
    pub(in crate::calls) async fn guard_overlays_link(
        &self,
        source: &Inode,
        thread: u32,
    ) -> Result<(), Errno> {
        if !self.overlays.is_met.get() || !self.cache.kernel.is_within(thread, "ovl_").await {
            return Ok(());
        }
        source.note_overlays_copy(OverlaysCopy::Taken);
        let names = self.fs.listxattr(source.file.id).await.map_err(errno)?;
        // A copy-up gives its temporary file a first name by a link.
        let is_second_name = names.iter().any(|name| is_metacopy_mark(name))
            && !self.cache.kernel.is_within(thread, "ovl_copy_up").await;
        if is_second_name { Err(Errno::XDEV) } else { Ok(()) }
    }

    /// The mode that an overlay means `inode` to have after `change`. FUSE passes on nothing of that, and leaves the set-ID
    /// bits to the node, which would go by the mounter's rights.
    pub(in crate::calls) async fn overlays_mode(
        &self,
        inode: &Inode,
        change: SetIdChange,
        thread: u32,
    ) -> Option<u32> {
        let kernel = &*self.cache.kernel;
        if inode.attributes.told().mode & (libc::S_ISUID | libc::S_ISGID) == 0
            || !kernel.is_within(thread, "ovl_").await
        {
            return None;
        }
        let old = self.fs.permissions(inode.file.id).await.ok()?;
        let unless_member = if kernel.keeps_set_id(thread, Some(old.gid)) { 0 } else { libc::S_ISGID };
        let lost = match change {
            _ if kernel.is_within(thread, "ovl_copy_up").await => 0,
            SetIdChange::Owner => return None,
            SetIdChange::Acl => unless_member,
            SetIdChange::Size if kernel.keeps_set_id(thread, None) => 0,
            SetIdChange::Size if old.mode & libc::S_IXGRP == 0 => libc::S_ISUID | unless_member,
            SetIdChange::Size => libc::S_ISUID | libc::S_ISGID,
        };
        Some(old.mode & !libc::S_IFMT & !lost)
    }

    /// Must come before `thread` gives `inode` an ACL.
    pub(in crate::calls) async fn prepare_overlays_acl(
        &self,
        inode: &Inode,
        thread: u32,
    ) -> Result<(), Errno> {
        let permissions = self.overlays_mode(inode, SetIdChange::Acl, thread).await;
        if permissions.is_some() {
            self.fs
                .setattr(inode.file.id, SetAttr { permissions, ..Default::default() })
                .await
                .map_err(errno)?;
        }
        Ok(())
    }

    /// Must come after that, and before the reply. An overlay copies the mode from the kernel's inode (`ovl_copyattr`), where
    /// FUSE would leave the old one.
    pub(in crate::calls) async fn finish_overlays_acl(&self, inode: &Inode, thread: u32) {
        if self.cache.kernel.is_within(thread, "ovl_").await
            && let Ok(attr) = self.fs.getattr(inode.file.id).await
        {
            self.cache.bring_mode(inode, &attr).await;
        }
    }

    /// `None` unless `thread` is at work in an overlay.
    pub(in crate::calls) async fn note_loan(&self, thread: u32) -> Option<Loan<'_>> {
        let is_lent = self.cache.kernel.is_within(thread, "ovl_").await;
        (is_lent && self.overlays.borrowers.borrow_mut().insert(thread)).then(|| Loan(&self.overlays, thread))
    }

    pub(in crate::calls) fn taking(&self, names: &[&Name], thread: u32) -> Taking<'_> {
        let mut taking = Taking { adapter: self, names: Vec::new(), thread };
        for &name in names.iter().filter(|_| self.overlays.is_met.get()) {
            let Some(inode) = self.known_as(name) else { continue };
            let mut taken = self.overlays.taken.borrow_mut();
            make_room(&mut taken, |it| it.since);
            taken.insert(name.clone(), Taken { inode: Rc::downgrade(&inode), since: now(), receipt: None });
            taking.names.push(name.clone());
        }
        taking
    }

    /// A thread that is blocked again has done with its reply. It may be waiting for a directory that the walk has locked.
    pub(in crate::calls) async fn outwait_renamer(&self, receipt: &Receipt) {
        let kernel = &*self.cache.kernel;
        let is_blocked = async {
            while !matches!(kernel.look_at(receipt.thread()).await, Sight::Blocked) {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            () = receipt.wait(kernel) => {}
            () = is_blocked => {}
        }
    }

    pub(in crate::calls) fn in_overlays_hand(&self, name: &Name) -> Option<InHand> {
        let taken = self.overlays.taken.borrow();
        let Taken { inode, receipt, .. } = taken.get(name)?;
        let inode = inode.upgrade().filter(|inode| !inode.is_forgotten())?;
        match receipt {
            Some(receipt) if self.cache.inodes.borrow().called(name).is_some() => {
                (!receipt.is_in()).then(|| InHand::Unknown(receipt.clone()))
            }
            _ => Some(InHand::Former(inode)),
        }
    }
}
