//! The steps of `allmend scrub`, which it asks for as extended attributes.

use allmend_fs::{Caller, Capability};
use allmend_scrub::{Step, take_step};
use rustix::io::Errno;

use super::{Adapter, errno};
use crate::cache::inodes::Inode;
use crate::protocol::request::Request;

impl Adapter {
    /// The outcome of the step that the attribute `name` stands for.
    ///
    /// A step can name any file and list any directory. So it is only for those who could read the disk itself: the
    /// administrator, and an ordinary user whose node this is.
    pub(super) async fn scrub(
        &self,
        inode: &Inode,
        name: &[u8],
        request: &Request,
    ) -> Result<Vec<u8>, Errno> {
        let (sender, own_user) = (self.sender(request), rustix::process::geteuid());
        let is_own_user = !own_user.is_root() && sender.uid() == own_user.as_raw();
        if !is_own_user && !sender.is_capable(Capability::SysAdmin, 0, 0) {
            return Err(Errno::PERM);
        }
        let step = Step::from_attribute(name).ok_or(Errno::INVAL)?;
        Ok(take_step(&self.fs, inode.file.id, step).await.map_err(errno)?.encode())
    }
}
