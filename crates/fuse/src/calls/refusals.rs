//! Keeping the kernel from refusing a rename for two files that never existed together.
//!
//! It looks up the source and then the target, and says `EISDIR`, `ENOTDIR` or `EEXIST` by itself (`do_renameat2`).
//! Another node may have changed both in between. So before such a target is shown, the source is looked at again, and
//! if the refusal is no longer true the call is sent back.
//!
//! A request does not say which of its call's lookups it is, nor whether the one before was the same call's. To mistake them
//! would use up the only second try, so both names must be those with which the call's paths end.

use allmend_env::reached;
use allmend_format::FileId;
use rustix::io::Errno;

use super::Adapter;
use crate::cache::inodes::Name;
use crate::kernel::Purpose;
use crate::kernel::ending;
use crate::protocol::request::Request;

impl Adapter {
    /// What the sender of `request` has found as its source, if it may be a rename that now looks up its `target`.
    pub(super) fn source_before(&self, target: &Name, request: &Request) -> Option<(Name, FileId)> {
        let (name, inode, is_repeated) = self.sightings.just_before(request.header.thread, target)?;
        // An `ESTALE` for a dentry that the kernel has only makes it ask again (`fuse_dentry_revalidate`).
        let is_afresh = is_repeated || self.cache.inodes.borrow().called(target).is_none();
        if !is_afresh || inode == target.0 || self.retries.is_retrying(request) {
            return None;
        }
        Some((name, self.file_of(inode)?))
    }

    /// Sends back a rename that the kernel would refuse for what was `found` at its `target`, if its `source` has gone or would pass.
    /// Otherwise it says whether the two could matter together.
    pub(super) async fn expect_source(
        &self,
        (source, file): &(Name, FileId),
        (target, found): (&Name, FileId),
        request: &Request,
    ) -> Result<bool, Errno> {
        let Purpose::Rename { may_replace, endings, .. } =
            self.cache.kernel.purpose(request.header.thread).await
        else {
            return Ok(false);
        };
        let is_refused = |file: FileId| !may_replace || file.is_directory() != found.is_directory();
        let are_its_names = endings.is_none_or(|endings| endings == [ending(&source.1), ending(&target.1)]);
        let Some(dir) = self.file_of(source.0).filter(|_| are_its_names && is_refused(*file)) else {
            return Ok(false);
        };
        // A second try that is refused in turn sends no request, so its thread would go on finding private inodes.
        if self.fs.resolve(dir, &source.1).await.is_ok_and(|(now, _)| now.is_some_and(is_refused)) {
            return Ok(true);
        }
        reached("a rename was kept from being judged by two moments");
        Err(self.second_try([source, target], request))
    }
}
