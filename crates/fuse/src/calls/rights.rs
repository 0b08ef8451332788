//! The rights of a request's sender, for the file system to check once it has the file locked.
//!
//! A request names only a user and one group. Further groups and capabilities are looked up in `/proc`, and
//! only for a sender whom those two would refuse.

use allmend_fs::Rights;

use super::Calls;
use crate::cache::nodes::Node;
use crate::kernel::caller::Callers;
use crate::kernel::request::Request;

pub struct Sender<'a> {
    callers: &'a Callers,
    request: &'a Request,
    /// Whether the call is one that only a file's owner may make.
    must_own: bool,
    /// Whether the kernel has found it to be outside the file's group.
    is_outsider: bool,
}

impl Sender<'_> {
    pub fn outsider_if(self, is_outsider: bool) -> Self {
        Self { is_outsider, ..self }
    }
}

impl Rights for Sender<'_> {
    fn over(&self, owner: u32) -> bool {
        let header = &self.request.header;
        !self.must_own || [0, owner].contains(&header.uid) || self.callers.may_act_for(header.thread, owner)
    }

    fn in_group(&self, group: u32) -> bool {
        let header = &self.request.header;
        let is_member =
            || header.uid == 0 || header.gid == group || self.callers.counts_in_group(header.thread, group);
        !self.is_outsider && is_member()
    }
}

impl Calls {
    pub(super) fn sender<'a>(&'a self, request: &'a Request, must_own: bool) -> Sender<'a> {
        Sender { callers: &self.callers, request, must_own, is_outsider: false }
    }

    /// The sender of a request to take a name in `parent`. If that is sticky, it must own one of the two.
    pub(super) fn taker_in<'a>(&'a self, parent: &Node, request: &'a Request) -> Sender<'a> {
        let is_anothers = parent.access.get().is_some_and(|access| access.uid != request.header.uid);
        self.sender(request, is_anothers && parent.has_permission_bits(libc::S_ISVTX))
    }
}
