//! The steps of `allmend scrub`, which it asks for as extended attributes.

use allmend_scrub::{Step, take_step};
use rustix::io::Errno;

use crate::cache::inodes::Inode;
use crate::calls::{Adapter, errno};
use crate::protocol::request::Request;

impl Adapter {
    /// The outcome of the step that the attribute `name` stands for.
    ///
    /// A step can name any file, and list any directory.
    pub(in crate::calls) async fn scrub(
        &self,
        inode: &Inode,
        name: &[u8],
        request: &Request,
    ) -> Result<Vec<u8>, Errno> {
        self.expect_administrator(request)?;
        let step = Step::from_attribute(name).ok_or(Errno::INVAL)?;
        Ok(take_step(&self.fs, inode.file.id, step).await.map_err(errno)?.encode())
    }
}
