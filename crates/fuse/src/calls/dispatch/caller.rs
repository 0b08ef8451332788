//! The sender of a request, for the file system to check once it has the file locked.
//!
//! A request names only a user and one group. Further groups and capabilities are looked up when they decide
//! something, once for each request. They are never remembered, since a thread may change them at any time.
//!
//! A thread outside our PID namespace cannot be looked up, so it is refused. Its requests name the thread 0, as do those that
//! the kernel makes for itself, such as write-backs and the transfers of a loop device. Those must pass.
//!
//! Some requests stand for either of two calls, and only a look at the sender tells which. A security module can forbid that
//! look. Such a request then fails.

use std::cell::OnceCell;
use std::rc::Rc;
use std::sync::Once;

use allmend_fs::{ANY_GROUP, Caller, Capability, FileId, Followers};
use rustix::io::Errno;

use crate::calls::Adapter;
use crate::kernel::{Credentials, Kernel};
use crate::protocol::abi::{InHeader, LockIn, Opcode, TransferIn, WRITE_CACHE};
use crate::protocol::request::Request;

const OUTSIDER: &str = "a program or a loop device calls from outside the node's PID namespace; run the program in the \
                        node's container, or give that container the host's PIDs (--pid host)";

pub struct Sender<'a> {
    kernel: &'a dyn Kernel,
    header: InHeader,
    credentials: OnceCell<Option<Credentials>>,
    /// Whether it has `CAP_FSETID`, if the request says so.
    pub keeps_set_id: Option<bool>,
    /// The directories of which the kernel may mark one dead if the call succeeds.
    pub doomed: Vec<FileId>,
    /// See [`Caller::means`].
    pub means: Option<Vec<FileId>>,
    /// Whether it has the turn to move a directory (`turns`).
    pub has_turn: bool,
    /// See [`Caller::followers`].
    pub followers: Option<Rc<Followers>>,
    /// See [`Adapter::should_withhold`].
    pub withholds_write: bool,
    /// Whether an overlay has lent it its mounter's capabilities, which `/proc` does not show.
    has_loan: bool,
    /// See [`Adapter::confirms_everything`].
    is_all_confirmed: bool,
}

impl Sender<'_> {
    /// The user and the group that the request names.
    pub fn ids(&self) -> (u32, u32) {
        (self.header.uid, self.header.gid)
    }

    pub fn thread(&self) -> u32 {
        self.header.thread
    }

    /// Whether the request names root, and does not come from another user namespace.
    pub fn is_root(&self) -> bool {
        self.header.uid == 0 && self.is_in_our_user_namespace()
    }

    /// Whether it may be calling for an overlay, with capabilities that it is not seen to have.
    pub fn may_have_loan(&self) -> bool {
        use Capability::*;
        let InHeader { uid, thread, .. } = self.header;
        let Some(known) = self.credentials() else { return uid != 0 };
        [Chown, DacOverride, DacReadSearch, Fowner, Fsetid]
            .into_iter()
            .any(|it| known.capabilities >> it as u32 & 1 == 0)
            && (uid == 0 || !self.kernel.is_in_first_user_namespace(thread))
    }

    fn is_in_our_user_namespace(&self) -> bool {
        self.credentials().is_none_or(|known| known.mapped_ids.is_none())
    }

    fn credentials(&self) -> Option<&Credentials> {
        let InHeader { thread, uid, gid, .. } = self.header;
        self.credentials.get_or_init(|| self.kernel.credentials(thread, uid, gid)).as_ref()
    }
}

impl Caller for Sender<'_> {
    fn uid(&self) -> u32 {
        self.header.uid
    }

    fn is_in_group(&self, gid: u32) -> Option<bool> {
        if gid == self.header.gid {
            return Some(true);
        }
        self.credentials().map(|known| known.groups.contains(&gid))
    }

    fn may_remove(&self, victim: Option<FileId>) -> bool {
        self.doomed.iter().all(|doomed| Some(*doomed) == victim)
    }

    fn means(&self) -> Option<&[FileId]> {
        self.means.as_deref()
    }

    fn has_turn(&self) -> bool {
        self.has_turn
    }

    fn followers(&self) -> Option<&Rc<Followers>> {
        self.followers.as_ref()
    }

    fn holds_up_reads(&self) -> bool {
        true
    }

    fn withholds_write(&self) -> bool {
        self.withholds_write
    }

    fn has_left_nothing_unconfirmed(&self) -> bool {
        self.is_all_confirmed
    }

    fn is_capable(&self, capability: Capability, uid: u32, gid: u32) -> bool {
        // The request speaks only of the first user namespace (`capable` in `fuse_direct_io`). Root of another may still
        // have the capability over this file (`in_group_or_capable`).
        if let (Capability::Fsetid, Some(is_capable)) = (capability, self.keeps_set_id)
            && (is_capable || self.is_in_our_user_namespace())
        {
            return is_capable;
        }
        // The kernel has checked those already.
        use Capability::{Chown, DacOverride, DacReadSearch, Fowner, Fsetid};
        let is_lent =
            self.has_loan && matches!(capability, DacOverride | DacReadSearch | Fowner | Chown | Fsetid);
        // Where nothing more can be learned, only root is taken to be privileged.
        let Some(credentials) = self.credentials() else { return is_lent || self.header.uid == 0 };
        let is_mapped = |ranges: &[std::ops::Range<u64>], id: u32| {
            capability != Capability::SysAdmin && ranges.iter().any(|range| range.contains(&id.into()))
        };
        (is_lent || credentials.capabilities >> capability as u32 & 1 != 0)
            && credentials.mapped_ids.as_ref().is_none_or(|[users, groups]| {
                is_mapped(users, uid) && (gid == ANY_GROUP || is_mapped(groups, gid))
            })
    }
}

impl Adapter {
    pub(in crate::calls) fn sender(&self, request: &Request) -> Sender<'_> {
        Sender {
            kernel: &*self.cache.kernel,
            header: request.header,
            credentials: OnceCell::new(),
            has_loan: self.overlays.has_lent_to(request.header.thread),
            is_all_confirmed: self.confirms_everything(),
            keeps_set_id: None,
            doomed: Vec::new(),
            means: None,
            has_turn: false,
            followers: None,
            withholds_write: false,
        }
    }

    /// Fails unless the sender could read the disk itself.
    pub fn expect_administrator(&self, request: &Request) -> Result<(), Errno> {
        if self.sender(request).is_capable(Capability::SysAdmin, 0, 0) { Ok(()) } else { Err(Errno::PERM) }
    }

    /// Fails if the system call of `thread` is hidden from the node, which needs it to understand the request for `what`.
    pub(in crate::calls) async fn expect_visible(&self, thread: u32, what: &str) -> Result<(), Errno> {
        if !self.cache.kernel.hides_call(thread).await {
            return Ok(());
        }
        tracing::warn!("{what} fails, since the node may not trace thread {thread}; let it trace every job");
        Err(Errno::IO)
    }

    /// Fails if `request` is that of a program outside our PID namespace, unless it only gives something up.
    pub fn expect_insider(&self, opcode: Opcode, request: &mut Request) -> Result<(), Errno> {
        use Opcode::*;
        let InHeader { thread, uid, .. } = request.header;
        let passes = match opcode {
            _ if thread != 0 => true,
            Flush | Fsync | Fsyncdir | Syncfs | Release | Releasedir | Statfs => true,
            Setlk | Setlkw => request.peek::<LockIn>()?.lock.kind == libc::F_UNLCK,
            // Not what stores a size or attributes, since the node could not tell when the thread 0 has done so.
            Read | Getxattr => uid == 0,
            Write => request.peek::<TransferIn>()?.flags & WRITE_CACHE != 0,
            _ => false,
        };
        if passes {
            return Ok(());
        }
        if uid == 0 && self.cache.predates_refusals.get() {
            allmend_env::raise_alert(OUTSIDER.into());
            return Ok(());
        }
        static SAID: Once = Once::new();
        SAID.call_once(|| tracing::warn!("refused: {OUTSIDER}"));
        Err(if opcode == Lookup { self.keeping_dentry(request, Errno::ACCESS) } else { Errno::ACCESS })
    }
}
