//! Keeping the kernel from refusing a rename for two files that never existed together.
//!
//! It looks up the source and then the target, and says `EISDIR`, `ENOTDIR` or `EEXIST` by itself (`do_renameat2`).
//! Another node may have changed both in between. So before such a target is shown, the source is looked at again, and
//! if the refusal is no longer true the call is sent back.
//!
//! A request does not say which of its call's lookups it is, nor whether the one before was the same call's. To mistake them
//! would use up the only second try, so both names must be those with which the call's paths end. If those end alike,
//! what is taken for the source may still be the target, and the second try allows for that.

use std::time::Duration;

use allmend_env::{Instant, reached};
use allmend_format::FileId;
use allmend_fs::Entry;
use rustix::io::Errno;

use crate::cache::inodes::Name;
use crate::calls::Adapter;
use crate::calls::dentries::trusted::is_fresh;
use crate::kernel::{Purpose, ending};
use crate::protocol::request::Request;

/// How long before the lookup of its target a rename may have passed the gate to its source.
const LATE_MAX: Duration = Duration::from_secs(1);

/// What a lookup's sender may have found before, if it is a rename that now looks up its target.
pub(in crate::calls) struct Sources {
    /// By its last lookup.
    looked_up: Option<(Name, FileId)>,
    asked_at: Instant,
}

impl Adapter {
    /// `None` if the sender of `request` is not to be sent back for what it finds under `target`.
    pub(in crate::calls) fn sources_before(&self, target: &Name, request: &Request) -> Option<Sources> {
        let thread = request.header.thread;
        // An `ESTALE` for a dentry that the kernel has only makes it ask again (`fuse_dentry_revalidate`).
        let is_afresh = self.sightings.is_repeating(thread, target)
            || self.cache.inodes.borrow().called(target).is_none();
        if !is_afresh || thread == 0 || self.retries.is_retrying(request) {
            return None;
        }
        let looked_up = self.sightings.just_before(thread, target).and_then(|(name, inode)| {
            let inode = self.cache.inode(inode).filter(|it| it.id != target.0 && !it.trust.holds())?;
            Some((name, inode.file.id))
        });
        Some(Sources { looked_up, asked_at: allmend_env::now() })
    }

    /// The source that was looked up, and the trusted ones that may have gone before the target was `found`.
    pub(in crate::calls) fn doubtful_sources(&self, sources: &Sources, found: &Entry) -> Vec<(Name, FileId)> {
        let lost = self.cache.doubts.lost.borrow();
        let is_late = |at: Instant| at + LATE_MAX > sources.asked_at;
        // A target that has not changed since was there together with them.
        let recent =
            lost.iter().take_while(|(.., at)| is_late(*at) && found.attr.as_ref().is_none_or(is_fresh));
        sources.looked_up.iter().cloned().chain(recent.map(|(name, file, _)| (name.clone(), *file))).collect()
    }

    /// Sends back a rename that the kernel would refuse for what was `found` at its `target`, if its source, which is among
    /// `sources`, has gone or would pass. Otherwise it says whether the two could matter together.
    pub(in crate::calls) async fn expect_source(
        &self,
        sources: &[(Name, FileId)],
        (target, found): (&Name, FileId),
        request: &Request,
    ) -> Result<bool, Errno> {
        let Purpose::Rename { may_replace, endings: Some(endings), .. } =
            self.cache.kernel.purpose(request.header.thread).await
        else {
            return Ok(false);
        };
        let is_refused = |file: FileId| !may_replace || file.is_directory() != found.is_directory();
        let is_source = |(source, file): &&(Name, FileId)| {
            source != target && is_refused(*file) && endings == [ending(&source.1), ending(&target.1)]
        };
        let Some((source, _)) = sources.iter().find(is_source) else { return Ok(false) };
        let Some(dir) = self.file_of(source.0) else { return Ok(false) };
        // A second try that is refused in turn sends no request, so its thread would go on finding private inodes.
        if self.fs.resolve(dir, &source.1).await.is_ok_and(|(now, _)| now.is_some_and(is_refused)) {
            return Ok(true);
        }
        let are_alike = source.1 == target.1;
        // A directory on the way that is called the same could be the target too, but must keep its dentry if it is not.
        if are_alike && [source, target].into_iter().any(|name| self.lies_below_namesake(name)) {
            return Ok(true);
        }
        reached("a rename was kept from being judged by two moments");
        // If this may be the target, its absence does not show that the call has lost its file. Nor does a guess at the source
        // justify the move of a directory without the turn, and the true source may be a namesake of the one that has gone.
        let may_move_directory = sources.iter().any(|(it, file)| it.1 == source.1 && file.is_directory());
        let aim = (!are_alike && !may_move_directory).then(|| (source.clone(), None));
        self.expect_second_try(request, source.0, aim);
        Err(match are_alike {
            true => self.retries.send_back(request, target, std::iter::empty()),
            false => self.second_try([source, target], request),
        })
    }

    fn lies_below_namesake(&self, name: &Name) -> bool {
        self.cache.inodes.borrow().way_to(name).skip(1).any(|above| above.1 == name.1)
    }
}
