//! Looking a name up, and choosing the inode that the kernel gets for it.
//!
//! **Only a [`trusted`](super::dentries::trusted) name gets a timeout.** Any other is looked up at each use.
//!
//! **A name keeps its inode for as long as it keeps its file,** since watches and futexes belong to the inode. That
//! holds for a *placeholder* too: an inode with made-up attributes, for a file whose lock is slow to come. It has its first
//! finder for its owner. Another user's lookup waits for the true owner if the kernel is going to judge his call by that.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, failpoint, now, reached, timeout};
use allmend_format::FileId;
use allmend_format::inode::FileKind;
use allmend_fs::{Attr, Error, Handle, Lookup};
use rustix::io::Errno;

use super::dentries::sightings::Sighting;
use super::dentries::vacancies::Outcome;
use super::dispatch::caller::Sender;
use super::names::in_directory;
use super::{Adapter, Answer, errno};
use crate::cache::inodes::{Inode, Name};
use crate::cache::{Attributes, count, placeholder, to_wire};
use crate::kernel::Purpose;
use crate::protocol::reply::{Entry, Reply};
use crate::protocol::request::Request;

/// How long the owner of a file that the kernel knows is waited for, by all lookups together. Most of these hold no lock.
const OWNER_PATIENCE: Duration = Duration::from_secs(1);

/// How many of the files that take turns at a rename's target are compared with its source.
const COMPARISONS_MAX: usize = 3;

/// What a lookup waits for, however long that takes.
#[derive(Clone, Copy, PartialEq)]
enum Need {
    Name,
    Owner,
    /// The file must stay, for a call that cannot be sent back again.
    Handle,
}

/// What a lookup has found.
struct Found {
    entry: allmend_fs::Entry,
    /// For a caller that is retrying.
    handle: Option<Handle>,
    /// How often names had been doubted when this one was read, if it may be trusted.
    doubts: Option<u64>,
}

/// Which inode a lookup is to give for what it has found.
#[derive(Default)]
struct Choice {
    is_private: bool,
    /// Whether a directory that the kernel has elsewhere may be brought here, once that has been asked.
    may_fetch: Option<bool>,
    /// The directories of whose moves the node has made sure to hear. That lasts for as long as each one's pin.
    listening: Vec<(FileId, Option<allmend_fs::Pin>)>,
    /// Whether it has left this name already, for a place that is not known.
    has_left: bool,
}

/// Where the inode in a reply comes from.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    /// It has this name, or is new.
    Here,
    Private,
    /// It has had another name, and the node's own walk has come for it.
    Offered,
    /// The same for a program's.
    Fetched,
}

/// Whether `inode` is a file's placeholder that still has another caller for its owner. The true owner would be refused.
fn is_anothers_guess(inode: &Inode, ids: (u32, u32)) -> bool {
    let told = inode.attributes.told();
    inode.attributes.is_made_up() && !inode.file.id.is_directory() && ids != (told.uid, told.gid)
}

impl Adapter {
    pub(super) async fn lookup(&self, parent: &Inode, request: &mut Request) -> Answer {
        let name = (parent.id, request.take_name()?);
        let thread = request.header.thread;
        let is_ours = self.following.is_walking(thread);
        failpoint(if is_ours { "fuse.follow.lookup" } else { "fuse.lookup.begin" }).await;
        if let Some(dropped) = self.moves.dropped_by(thread, &name) {
            Box::pin(self.put_back(dropped, thread, is_ours)).await;
        }
        let (expected, open_before) = (self.expected_under(&name), parent.long_timeout());
        let known = self.known_as(&name).map(|inode| inode.id);
        let told = match self.passes_for_absent(parent, &name, request).await {
            true => Err(Errno::NOENT),
            false => self.tell_name(parent, &name, request).await,
        };
        self.visits.looked_up(thread, &name, || match (&told, known) {
            (Ok((_, Sighting::Shared(id), FileKind::Regular)), _) => {
                let found = self.cache.inode(*id).filter(|inode| !inode.attributes.is_made_up());
                found.map_or(Outcome::Other, |inode| Outcome::File { links: inode.attributes.told().nlink })
            }
            (Err(Errno::NOENT), Some(known)) => Outcome::Contradiction(known),
            _ => Outcome::Other,
        });
        if matches!(told, Err(Errno::NOENT)) && self.recounts.are_due() {
            Box::pin(self.recount_before_link(thread)).await;
        }
        let (sighting, kind) = told.as_ref().map_or((Sighting::Nothing, None), |told| (told.1, Some(told.2)));
        self.note_contradiction(thread, &name, expected, sighting);
        // One that sends its call back is no part of the second try.
        if !matches!(told, Err(Errno::STALE)) {
            let is_dead_end = !matches!(kind, Some(FileKind::Directory | FileKind::Symlink));
            self.retries.looked_up(request, &name, is_dead_end);
        }
        let is_surely_absent = matches!(told, Err(Errno::NOENT))
            && open_before.is_some_and(|(_, mark)| parent.long_timeout().is_some_and(|(_, now)| now == mark));
        let absence = is_surely_absent.then(|| self.cache.trust_absence(parent, &name.1, thread)).flatten();
        self.sightings.note(thread, name, sighting);
        if let (Sighting::Shared(inode), Some(FileKind::Symlink)) = (sighting, kind) {
            self.file_of(inode).inspect(|link| self.sightings.note_link(thread, *link));
        }
        absence
            .map_or(told.map(|(entry, ..)| entry), |timeout| Ok(Entry::absent_for(timeout)))
            .map(Reply::Entry)
    }

    async fn tell_name(
        &self,
        parent: &Inode,
        name: &Name,
        request: &Request,
    ) -> Result<(Entry, Sighting, FileKind), Errno> {
        let thread = request.header.thread;
        let (Found { mut entry, handle, doubts }, choice) = self.find_for_good(parent, name, request).await?;
        let (inode, origin) = self.choose_inode(name, &entry, choice, request);
        let has_moved = matches!(origin, Origin::Offered | Origin::Fetched);
        // While the kernel trusts a directory's attributes it walks `..` unasked.
        if let Some(attr) = entry.attr.as_mut().filter(|attr| attr.kind == FileKind::Directory)
            && (has_moved || attr.parent != parent.file.id)
        {
            attr.valid_until = Instant::ZERO;
        }
        if entry.kind == FileKind::Directory && !has_moved {
            drop(self.keep_hidden(&inode, thread));
        }
        if let Some(handle) = handle {
            self.hold(request, inode.id, handle);
        }
        if origin == Origin::Fetched {
            failpoint("fuse.lookup.fetched").await;
        }
        let attributes = match &entry.attr {
            None => self.cache.tell_nothing(&inode, thread),
            Some(attr) => self.cache.tell_found(&inode, attr, thread).await,
        };
        self.served_listings.note_found(thread, (parent.file.id, &name.1), entry.file);
        if entry.kind == FileKind::Directory {
            self.note_directory(&inode, origin, (parent, name), thread);
        }
        let is_current = origin == Origin::Here && doubts == Some(self.cache.doubts.count.get());
        let dentry = is_current.then(|| self.timeout_for_name((parent, name), (&inode, &entry), request));
        let sighting =
            if origin == Origin::Private { Sighting::Private(inode.id) } else { Sighting::Shared(inode.id) };
        Ok((inode.entry(attributes).trusted_for(dentry.flatten()), sighting, entry.kind))
    }

    /// Finds `name` again and again, until nothing that the answer needs has had to be waited for since. No count limits
    /// that: a directory that has moved meanwhile would keep its old path after its rename had returned.
    async fn find_for_good(
        &self,
        parent: &Inode,
        name: &Name,
        request: &Request,
    ) -> Result<(Found, Choice), Errno> {
        let (sender, obstacle) = (self.sender(request), self.retries.obstacle(request, name));
        let mut need = if self.retries.is_retrying(request) { Need::Handle } else { Need::Name };
        let (mut sources, mut compared) = (self.sources_before(name, request), Vec::new());
        let (mut choice, mut has_met_guess) = (Choice::default(), false);
        loop {
            let heard = self.moves.heard();
            let found = self.find(parent, name, &sender, need, obstacle).await;
            let found = match found {
                Err(Errno::IO) => Box::pin(self.find_damaged(parent, name, &sender)).await?,
                Err(Errno::NOENT) if self.is_exported() => {
                    let listed = Box::pin(self.as_listed(parent.file.id, &name.1, sender.thread())).await;
                    choice.has_left = true;
                    Found {
                        entry: listed.ok_or_else(|| self.absence_in(parent.file.id, sender.thread()))?,
                        handle: None,
                        doubts: None,
                    }
                }
                found => found?,
            };
            let file = found.entry.file;
            if !has_met_guess && self.would_meet_guess(name, &found.entry, &sender) {
                has_met_guess = true;
                if Box::pin(self.is_judged_by_owner(name, sender.thread())).await && need == Need::Name {
                    need = Need::Owner;
                }
                continue;
            }
            if self.interrupts.is_abandoned(request) {
                // The kernel will not hear of this, so no inode may gain or lose a name by it.
                return Err(Errno::INTR);
            }
            // What is found again was there together with the source.
            let doubtful = sources.iter().flat_map(|sources| self.doubtful_sources(sources, &found.entry));
            let doubtful = Vec::from_iter(doubtful.filter(|_| !compared.contains(&file)));
            if !doubtful.is_empty() {
                compared.push(file);
                let matters = Box::pin(self.expect_source(&doubtful, (name, file), request)).await?;
                sources.take_if(|_| !matters || compared.len() == COMPARISONS_MAX);
                continue;
            }
            if found.entry.kind != FileKind::Directory {
                return Ok((found, Choice::default()));
            }
            // It may have moved already, and its mover not know of this node. So it is found again, once that is listed.
            let may_miss_move = match self.cache.file(file).as_ref().and_then(|it| it.presence.get()) {
                Some(presence) => presence.as_ref().is_some_and(|it| !it.is_in_effect()),
                None => self.fs.may_miss_move(&found.entry),
            };
            if may_miss_move && !choice.listening.iter().any(|(dir, _)| *dir == file) {
                reached("a node was listed as present before it gave a directory");
                choice.listening.push((file, self.fs.hear_of_moves(&found.entry).await));
                failpoint("fuse.lookup.listed").await;
                continue;
            }
            if Box::pin(self.choose_for_directory(&mut choice, (parent, name), file, request)).await {
                continue;
            }
            if !self.moves.may_have_moved(heard, file) {
                return Ok((found, choice));
            }
            reached("a directory was moved while it was being looked up");
        }
    }

    /// Adds to `choice` what concerns the directory `dir`. True if that has taken a wait, after which it may be elsewhere.
    async fn choose_for_directory(
        &self,
        choice: &mut Choice,
        (parent, name): (&Inode, &Name),
        dir: FileId,
        request: &Request,
    ) -> bool {
        failpoint("fuse.lookup.found").await;
        choice.is_private = self.retries.wants_private(request, name) && {
            self.retries.note_found(request, name, dir);
            let refusal = self.expect_removable(request, parent.file.id, dir).await.err();
            // One that has been removed already does not stay.
            let refusal = refusal.filter(|error| !matches!(error, Error::Stale | Error::NotFound)).map(errno);
            self.retries.note_refusal(request, name, refusal);
            refusal.is_none()
        };
        let is_open = choice.may_fetch.is_none() && !choice.is_private;
        let Some(stray) = is_open.then(|| self.stray_for(name, dir)).flatten() else { return false };
        choice.may_fetch = Some(self.may_fetch(&stray, name, request).await);
        true
    }

    /// The inode for a reply, which is counted.
    fn choose_inode(
        &self,
        name: &Name,
        found: &allmend_fs::Entry,
        Choice { is_private, may_fetch, has_left, .. }: Choice,
        request: &Request,
    ) -> (Rc<Inode>, Origin) {
        let offered = self.following.offer(request.header.thread, name, found.file);
        let fetched = || {
            let stray =
                (may_fetch == Some(true) && !is_private).then(|| self.stray_for(name, found.file))??;
            // Its dentry would bring a timeout along.
            (!stray.trust.is_live()).then_some((stray, Origin::Fetched))
        };
        let chosen = match offered.map(|inode| (inode, Origin::Offered)).or_else(fetched) {
            Some((inode, origin)) => {
                self.cache.inodes.borrow().repeat(&inode);
                (inode, origin)
            }
            None => {
                let origin = if is_private { Origin::Private } else { Origin::Here };
                (self.inode_for(name, found, request, is_private), origin)
            }
        };
        if has_left {
            self.check_place(found.file, None);
        }
        chosen
    }

    /// Notes a reply that gives the directory `inode` to `thread`, and that must follow at once.
    fn note_directory(
        &self,
        inode: &Rc<Inode>,
        origin: Origin,
        (parent, name): (&Inode, &Name),
        thread: u32,
    ) {
        match origin {
            Origin::Offered | Origin::Private => {}
            Origin::Here if inode.has_name(name) => {
                inode.finders.add(self.cache.receipts.expect(thread));
                count(&inode.times_found);
            }
            // Any directory may have been followed to another name while its attributes were waited for.
            Origin::Here | Origin::Fetched => self.note_fetch(inode, name, parent.file.id, thread),
        }
    }

    /// Fails unless the caller could take the directory `victim` out of `dir`. A private inode costs a directory its dentry, and
    /// with that its path and whatever is mounted in it. So none is given for one that is going to stay.
    async fn expect_removable(&self, request: &Request, dir: FileId, victim: FileId) -> Result<(), Error> {
        let sender = &self.sender(request);
        self.fs.permissions(dir).await?.check_removal(sender, &self.fs.permissions(victim).await?)?;
        let can_go = self.retries.is_onto_own_name(request) || self.fs.is_empty(victim).await?;
        can_go.then_some(()).ok_or(Error::NotEmpty)
    }

    async fn find(
        &self,
        parent: &Inode,
        name: &Name,
        sender: &Sender<'_>,
        need: Need,
        mut if_absent: Option<allmend_fs::Entry>,
    ) -> Result<Found, Errno> {
        let (holds, mut vanished) = (need == Need::Handle, None);
        loop {
            let entry = match self.fs.lookup_for(parent.file.id, &name.1, sender).await {
                Err(Error::Denied) => Some(Box::pin(self.confirm_known(parent, name)).await?),
                found => found.map_err(in_directory)?,
            };
            let doubts = entry.map(|_| self.cache.doubts.count.get());
            let entry = entry.or(if_absent.take()).ok_or(Errno::NOENT)?;
            let is_known = || self.cache.inodes.borrow().find(name, entry.file).is_some();
            let is_enough = match entry.kind {
                FileKind::Regular => entry.attr.is_some() || need == Need::Name,
                FileKind::Directory => entry.attr.is_some() || is_known(),
                // The kernel never asks again for a link's length.
                FileKind::Symlink => entry.attr.is_some(),
                _ => false,
            };
            if is_enough && !holds {
                let attr = match entry.attr {
                    None => Box::pin(self.if_given_away(name, entry.file, sender)).await,
                    attr => attr,
                };
                return Ok(Found { entry: allmend_fs::Entry { attr, ..entry }, handle: None, doubts });
            }
            if need == Need::Owner {
                failpoint("fuse.lookup.before_owner").await;
            }
            match Box::pin(self.complete(entry, holds)).await {
                Err(Error::Stale) if vanished.replace(entry.file) != Some(entry.file) => {}
                // A name outlives its file only on a damaged volume.
                Err(Error::Stale) => return Err(Errno::IO),
                found => return found.map_err(in_directory),
            }
        }
    }

    /// For a caller that has lost the right to search `parent` since the kernel checked it. The kernel takes a refusal for
    /// the end of the name, and detaches what is mounted there (`fuse_dentry_revalidate`). So a name that it has, and that is
    /// still true, is confirmed. The caller would have passed it unasked if it had been trusted.
    async fn confirm_known(&self, parent: &Inode, name: &Name) -> Result<allmend_fs::Entry, Errno> {
        let known = self.known_as(name).ok_or(Errno::ACCESS)?.file.id;
        match self.fs.lookup(parent.file.id, &name.1).await {
            Ok(Lookup::Found(entry)) if entry.file == known => Ok(entry),
            Err(error) if error.errno() == libc::EIO => Err(Errno::IO),
            _ => Err(Errno::ACCESS),
        }
    }

    /// What to say for a `lookup` that has failed with `error`, and so shows nothing of its name. After any error but `ENOMEM` and
    /// `EINTR` the kernel would drop the dentry, with what is mounted there in any namespace (`fuse_dentry_revalidate`).
    /// Programs would repeat the call for ever after `EINTR`.
    pub(super) fn keeping_dentry(&self, lookup: &mut Request, error: Errno) -> Errno {
        let has_dentry =
            lookup.take_name().is_ok_and(|name| self.known_as(&(lookup.inode(), name)).is_some());
        if has_dentry { Errno::NOMEM } else { error }
    }

    /// The attributes of `file`, if the kernel has another owner or group for it, and might refuse `sender` for that. It
    /// does not ask before it checks who owns a file (`setattr_prepare`, `check_sticky`). An owner that is still being
    /// stored there is waited for.
    async fn if_given_away(&self, name: &Name, file: FileId, sender: &Sender<'_>) -> Option<Attr> {
        let inode = self.cache.inodes.borrow().find(name, file)?;
        let (told, since) = (inode.attributes.told(), &inode.attributes.rights.withheld_since);
        let is_told = sender.ids() == (told.uid, told.gid);
        let is_on_its_way =
            sender.ids().0 == told.uid && !file.is_directory() && inode.attributes.rights.may_differ();
        if sender.ids().0 == 0 || is_told && !is_on_its_way || is_anothers_guess(&inode, sender.ids()) {
            return None;
        }
        let give_up = since.get().unwrap_or(now()) + OWNER_PATIENCE;
        since.set(Some(give_up - OWNER_PATIENCE));
        let learn = async {
            if is_on_its_way {
                self.cache.store_rights(&inode).await;
            }
            if is_told {
                since.take();
                return None;
            }
            let is = self.fs.permissions(file).await.ok()?;
            since.take();
            match (is.uid, is.gid) == (told.uid, told.gid) {
                true => None,
                false => self.fs.getattr(file).await.ok(),
            }
        };
        let mut learn = pin!(learn);
        if let Ok(attr) = timeout(give_up.saturating_duration_since(now()), &mut learn).await {
            return attr;
        }
        if self.is_judged_by_owner(name, sender.thread()).await { learn.await } else { None }
    }

    /// Whether the kernel may refuse the call of `thread` by the owner that it has for `name`, without asking first.
    /// Other lookups must not wait for the owner, since they may have their directory locked.
    async fn is_judged_by_owner(&self, name: &Name, thread: u32) -> bool {
        let is_sticky = self.inode(name.0).is_ok_and(|dir| dir.attributes.told().mode & libc::S_ISVTX != 0);
        match self.cache.kernel.purpose(thread).await {
            // `setattr_prepare`.
            Purpose::Change { .. } | Purpose::Unknown => true,
            // `check_sticky`.
            Purpose::Remove { .. } | Purpose::Rename { .. } => is_sticky,
            // `may_create_in_sticky`. And a change through an `O_PATH` descriptor will come without another lookup.
            _ => self.cache.kernel.open_flags(thread).await.is_some_and(|flags| {
                flags & libc::O_PATH != 0
                    || is_sticky && flags & (libc::O_CREAT | libc::O_EXCL) == libc::O_CREAT
            }),
        }
    }

    /// The kernel removes only what it has looked up. So root is given an inode for a damaged file, with which every
    /// other call fails. It is never a FIFO or a device, since the kernel would open those by itself. Anybody gets it
    /// under a name that the kernel has, and so hears `EIO` from his next request.
    async fn find_damaged(&self, parent: &Inode, name: &Name, sender: &Sender<'_>) -> Result<Found, Errno> {
        let found = match self.known_as(name) {
            Some(_) => self.fs.damaged_under(parent.file.id, &name.1, sender).await,
            None => self.fs.find_damaged(parent.file.id, &name.1, sender).await,
        };
        let (file, kind) = found.ok().flatten().ok_or(Errno::IO)?;
        let kind = if kind == FileKind::Directory { kind } else { FileKind::Regular };
        let entry = allmend_fs::Entry { file, kind, attr: None, valid_until: Instant::ZERO };
        Ok(Found { entry, handle: None, doubts: None })
    }

    /// Adds to `entry` what takes a further wait. The lock may be recalled meanwhile, so nothing has any validity.
    async fn complete(&self, entry: allmend_fs::Entry, holds: bool) -> Result<Found, Error> {
        let (handle, attr) = match entry.kind {
            _ if holds => self.fs.open(entry.file).await.map(|(handle, attr)| (Some(handle), Some(attr)))?,
            FileKind::Directory => {
                (None, self.fs.unless_slow(entry.file, self.fs.getattr(entry.file)).await.transpose()?)
            }
            _ => (None, Some(self.fs.getattr(entry.file).await?)),
        };
        let attr = attr.map(|attr| Attr { valid_until: Instant::ZERO, ..attr });
        Ok(Found { entry: allmend_fs::Entry { attr, ..entry }, handle, doubts: None })
    }

    /// Whether `sender` would be given a placeholder that has another caller for its owner, and no better attributes.
    fn would_meet_guess(&self, name: &Name, found: &allmend_fs::Entry, sender: &Sender<'_>) -> bool {
        let known = || self.cache.inodes.borrow().find(name, found.file);
        found.attr.is_none() && known().is_some_and(|inode| is_anothers_guess(&inode, sender.ids()))
    }

    /// The inode that the kernel knows under `name`, or a new one. The reply is counted. No other lookup is
    /// given one that `is_private`.
    fn inode_for(
        &self,
        name: &Name,
        found: &allmend_fs::Entry,
        request: &Request,
        is_private: bool,
    ) -> Rc<Inode> {
        let mut inodes = self.cache.inodes.borrow_mut();
        let (uid, gid) = (request.header.uid, request.header.gid);
        let is_free = |inode: &Inode| !is_private && !self.following.is_adrift(inode);
        if !is_private {
            inodes.name_anonymous(name, found.file);
            inodes.name_restored(name, found.file);
        }
        if inodes.find(name, found.file).is_some_and(|inode| is_free(&inode))
            && let Some(orphan) = inodes.adopt(name, found.file)
        {
            // It has no dentry until this reply has taken effect.
            self.note_new_inode(&orphan, request.header.thread);
        }
        if let Some(inode) = inodes.find(name, found.file).filter(|inode| is_free(inode)) {
            inodes.repeat(&inode);
            return inode;
        }
        let attributes =
            found.attr.map_or_else(|| placeholder(found, uid, gid), |attr| Attributes::new(to_wire(&attr)));
        let inode = inodes.add(found.file, attributes);
        self.cache.limit_aliases(&inode.file);
        inode.is_private.set(is_private);
        if !is_private {
            inodes.displace(name.clone(), inode.clone());
            self.note_new_inode(&inode, request.header.thread);
        }
        inode
    }
}
