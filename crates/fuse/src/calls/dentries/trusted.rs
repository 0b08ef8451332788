//! Deciding which names the kernel may trust, and allowing for the calls that have gone by one. See `cache/names.rs`.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Bug, now, planted, reached, sleep, spawn, wall_clock};
use allmend_format::inode::{FileKind, Time};
use allmend_fs::{Attr, Entry, Permissions};
use bytes::Bytes;
use futures::{StreamExt, stream};
use rustix::io::Errno;

use crate::cache::inodes::{Inode, Name};
use crate::calls::dentries::sightings::Sighting;
use crate::calls::{Adapter, Answer};
use crate::protocol::abi::Opcode;
use crate::protocol::reply::Timeout;
use crate::protocol::request::Request;

/// A file that has changed within so many seconds is likely to be renamed or changed again.
const FRESH_SECONDS: i64 = 2;

/// A notification that takes longer is probably waiting for its directory's lock.
const BLOCKED_AFTER: Duration = Duration::from_millis(2);

const CHECKS_AT_ONCE: usize = 32;

/// Whether a file has changed lately. This compares two nodes' clocks, so it is good only for a guess.
pub(in crate::calls) fn is_fresh(attr: &Attr) -> bool {
    Time::from(wall_clock()).seconds().saturating_sub(attr.changed.seconds()) <= FRESH_SECONDS
}

impl Adapter {
    /// Answers a `GETATTR` of a directory, after which its caller may use the names there.
    pub(in crate::calls) async fn pass_gate(&self, dir: &Rc<Inode>, request: &Request) -> Answer {
        if let Some(dropping) = self.keep_hidden(dir, request.header.thread) {
            Box::pin(dropping).await;
        }
        loop {
            let voids = self.cache.doubts.voids.get();
            if dir.gate().is_ending() {
                Box::pin(dir.gate().outlast_ending()).await;
            }
            if dir.has_doubted_names() && !planted(Bug::DoubtPassesGate) {
                self.cache.kernel.note_waiter(request.header.thread);
                Box::pin(self.settle(dir)).await?;
            }
            // A name whose lock goes from now on has been true during this call. One whose lock is found void need not have.
            let answer = self.attributes(dir, request).await;
            if self.cache.doubts.voids.get() == voids || !dir.has_doubted_names() {
                return answer;
            }
        }
    }

    async fn settle(&self, dir: &Rc<Inode>) -> Result<(), Errno> {
        if dir.entries().are_in_doubt() {
            self.cache.settle_names(dir).await?;
        }
        if !dir.absences().are_in_doubt() {
            return Ok(());
        }
        let (cache, settled) = (self.cache.clone(), dir.clone());
        let settling = spawn(async move { cache.settle_absences(&settled).await });
        // This very caller may have the lock that the notifications wait for. He may pass if the names are still absent.
        let are_true = async {
            sleep(BLOCKED_AFTER).await;
            let is_absent =
                async |name: Bytes| matches!(self.fs.resolve(dir.file.id, &name).await, Ok((None, _)));
            let answers = stream::iter(self.cache.absences_in(dir).await)
                .map(is_absent)
                .buffer_unordered(CHECKS_AT_ONCE);
            answers.all(std::future::ready).await
        };
        tokio::select! {
            biased;
            () = settling => {}
            true = are_true => reached("a caller passed a gate whose absences could not be expired"),
        }
        Ok(())
    }

    /// The timeout for the dentry, in a reply that gives `inode` for what a lookup has just `found`. No name may have been
    /// doubted since then.
    pub(in crate::calls) fn timeout_for_name(
        &self,
        (dir, name): (&Inode, &Name),
        (inode, found): (&Inode, &Entry),
        request: &Request,
    ) -> Option<Timeout> {
        let (state, is_eager) = (&inode.attributes, !self.cache.kernel.awaits_quiet());
        let is_wanted = match found.kind {
            FileKind::Directory => {
                state.no_timeout_until.get() <= now()
                    && !inode.file.any_inode(|it| self.following.is_followed(it))
            }
            FileKind::Regular => {
                !state.is_placeholder && found.attr.as_ref().is_some_and(|it| is_eager || !is_fresh(it))
            }
            // The lookup of a link is all that tells of it (`Sightings::links`), and a FIFO can have several dentries.
            _ => false,
        };
        if !is_wanted || !self.cache.kernel.can_expire_names() || self.retries.is_retrying(request) {
            return None;
        }
        let is_told = |it: Permissions| {
            let told = state.told();
            (it.mode, it.uid, it.gid) == (told.mode, told.uid, told.gid)
        };
        let has_lock = match found.attr {
            Some(attr) if now() < attr.valid_until => inode.trust.is_off_probation() || is_eager,
            _ => self.fs.remembered_permissions(found.file).is_some_and(is_told),
        };
        let is_true = || now() < found.valid_until || self.fs.vouches_for(dir.file.id, &name.1, found.file);
        let is_as_told = || !state.is_made_up() && !state.rights.may_differ() && inode.has_name(name);
        if !(has_lock && is_true() && is_as_told()) {
            return None;
        }
        let timeout = self.cache.trust(dir, name, inode, request.header.thread)?;
        inode.trust.granted_in_turn.set(self.sightings.turn());
        Some(timeout)
    }

    /// The inode that was last trusted under `name`, if a call that has gone by it may be under way.
    pub(in crate::calls) fn trusted_under(&self, (dir, name): &Name) -> Option<Rc<Inode>> {
        self.cache.inode(self.cache.inode(*dir)?.entries().trusted_under(name)?)
    }

    /// Doubts a `name` that a call here is about to take out of `dir`, in each inode of that. The gates may stay open until the
    /// call returns, since its own node may show the old name for that long. They are closed if its caller is let go.
    pub(in crate::calls) fn doubt_going(&self, dir: &Inode, name: &[u8]) {
        dir.file.for_each_inode(|dir| {
            dir.entries()
                .trusted_under(name)
                .and_then(|id| self.cache.inode(id))
                .map(|inode| self.cache.doubt(&inode));
        });
    }

    /// What the kernel has under each of `names`, for a call that has their directories locked. Either its thread has
    /// looked a name up, or that is on record as trusted. If it cannot be told which, the call is sent back.
    pub(in crate::calls) fn meant<const N: usize>(
        &self,
        request: &Request,
        names: [&Name; N],
    ) -> Result<[Option<Sighting>; N], Errno> {
        let thread = request.header.thread;
        let seen = self.sightings.take(thread, names);
        let mut meant = seen.map(|seen| seen.map(|(sighting, _)| sighting));
        // A source that was absent has been made since. An overlay renames what it has made without another lookup.
        meant[0].take_if(|sighting| *sighting == Sighting::Nothing);
        for (index, name) in names.into_iter().enumerate().filter(|_| thread != 0) {
            let Some(trusted) = self.trusted_under(name) else { continue };
            let goes_by_trusted = match seen[index] {
                Some((_, turn)) if turn > trusted.trust.granted_in_turn.get() => continue,
                // The kernel holds what it has found, and has found a source.
                Some((Sighting::Shared(inode), _)) => inode == trusted.id || self.inode(inode).is_err(),
                Some((Sighting::Nothing, _)) => index == 0,
                // This may be a second try, which cannot be sent back. If it is to remove the very directory that is
                // trusted, it does not matter which inode of that the kernel means.
                Some((Sighting::Private(inode), _)) => {
                    index == N - 1
                        && request.header.opcode != Opcode::Rename2 as u32
                        && self.file_of(inode) == Some(trusted.file.id)
                }
                None => true,
            };
            if !goes_by_trusted {
                reached("a call may or may not have gone by a trusted name");
                // A second try looks every name up (`LOOKUP_REVAL`), and cannot be sent back again.
                return Err(self.second_try([names[0], names[N - 1]], request));
            }
            meant[index] = Some(Sighting::Shared(trusted.id));
        }
        Ok(meant)
    }

    /// Ends the trust in the names whose dentries a rename is about to move. If that takes a notification, the call is sent
    /// back to the gate, where it holds no lock.
    pub(in crate::calls) async fn expire_moving(
        &self,
        names: &[&Name],
        request: &Request,
    ) -> Result<(), Errno> {
        for inode in names.iter().filter_map(|name| self.trusted_under(name)) {
            if inode.trust.is_live() {
                self.cache.kernel.note_waiter(request.header.thread);
                if !self.cache.expire_name(&inode).await {
                    self.cache.doubt_names_of(&inode.file, |_| true);
                    return Err(Errno::STALE);
                }
            }
        }
        Ok(())
    }
}
