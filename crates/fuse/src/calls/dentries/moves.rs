//! Keeping `..` and `getcwd` right in a directory that is moved.
//!
//! The kernel resolves both by the directory's dentry, and sends no request for either. `following` puts a dentry
//! right. These rules say when, and who waits for it:
//!
//! 1. **A call that may walk `..` gets no attributes of a directory that the kernel has in the wrong parent.** It needs
//!    them for that, and they name the parent, and rest on a lock that a move takes. So `..` depends on no message.
//! 2. **A rename waits until the other nodes have followed,** however long that takes, unless they are silent. So it needs their pledges, or takes `turns`.
//! 3. A lookup that contradicts a dentry makes the kernel drop it (`d_invalidate`), even if that has been moved since
//!    the lookup began. The same thread then asks for that name again, and waits until the dentry is back.
//! 4. A directory has one dentry. So a lookup of its new name *fetches* the inode that it has, and gets no alias.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{Instant, now, pause_for, reached, spawn, timeout};
use allmend_format::FileId;
use allmend_format::inode::FileKind;
use allmend_fs::{Attr, FileRename, Followers, Place, Turn};
use futures::future::{LocalBoxFuture, join_all};
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use crate::cache::inodes::{Inode, Name};
use crate::cache::{Follower, count};
use crate::calls::Adapter;
use crate::calls::dentries::following::Cause;
use crate::calls::dentries::sightings::{Sighting, make_room};
use crate::kernel::Purpose;
use crate::kernel::climbs;
use crate::protocol::abi::NodeId;
use crate::protocol::request::Request;

/// How long a caller waits for a dentry to move if it may itself hold a lock that this needs.
const BRIEFLY: Duration = Duration::from_millis(100);

/// How long one that walks `..` does, and how long in a second try, which has let go of its locks.
const UNSURE: Duration = Duration::from_secs(1);
const PATIENTLY: Duration = Duration::from_secs(30);

/// How long after a dentry has moved a lookup may still arrive that has found it under its old name.
const LATE_MAX: Duration = Duration::from_secs(1);

/// So many moves are remembered for the lookups that are under way.
const RECENT_MAX: usize = 4096;

/// A name, the inode that the kernel may have had under it, and when a lookup said otherwise.
type Contradiction = (Name, Weak<Inode>, Instant);

#[derive(Default)]
pub struct Moves {
    /// How many moves this node has heard of, and the last of them.
    heard: Cell<usize>,
    recent: RefCell<VecDeque<FileId>>,
    /// The names that directories' inodes have lately lost, and when. Users choose them, so this hash has a random key.
    former_names: RefCell<HashMap<Name, (Weak<Inode>, Instant)>>,
    /// By thread, the dentry that its last lookup may have contradicted.
    contradicted: RefCell<FxHashMap<u32, Contradiction>>,
    /// The renames here that have returned without the word of some node.
    pub unconfirmed: Cell<u64>,
}

impl Moves {
    pub fn heard(&self) -> usize {
        self.heard.get()
    }

    /// False if no move of `dir` has been heard of since the count was `heard`.
    pub fn may_have_moved(&self, heard: usize, dir: FileId) -> bool {
        let recent = self.recent.borrow();
        let first = recent.len().checked_sub(self.heard() - heard);
        first.is_none_or(|first| recent.range(first..).any(|moved| *moved == dir))
    }

    fn note(&self, dir: FileId) {
        let mut recent = self.recent.borrow_mut();
        if recent.len() == RECENT_MAX {
            recent.pop_front();
        }
        recent.push_back(dir);
        self.heard.update(|count| count + 1);
    }

    pub fn note_former_name(&self, name: &Name, inode: &Rc<Inode>) {
        if can_move(inode) {
            let mut names = self.former_names.borrow_mut();
            if names.len() == names.capacity() {
                names.retain(|_, (_, lost)| lost.elapsed() < LATE_MAX);
            }
            names.insert(name.clone(), (Rc::downgrade(inode), now()));
        }
    }

    /// The inode whose dentry `thread` may just have dropped, given that it now looks up `name`.
    pub fn dropped_by(&self, thread: u32, name: &Name) -> Option<Rc<Inode>> {
        let mut contradicted = self.contradicted.borrow_mut();
        let is_again = contradicted.get(&thread)?.0 == *name;
        // The threads outside our PID namespace all have the id 0.
        let (_, inode, _) = (is_again || thread != 0).then(|| contradicted.remove(&thread))??;
        inode.upgrade().filter(|_| is_again)
    }
}

pub(in crate::calls) fn can_move(inode: &Inode) -> bool {
    inode.file.id.is_directory()
        && inode.id != NodeId::ROOT
        && !inode.is_private.get()
        && !inode.is_forgotten()
}

/// Rule 1.
impl Follower for Adapter {
    fn moved(self: Rc<Self>, place: Place) -> LocalBoxFuture<'static, bool> {
        Box::pin(self.hear_of_move(place))
    }

    fn must_follow(self: Rc<Self>, dir: FileId) -> LocalBoxFuture<'static, bool> {
        Box::pin(async move {
            self.cache.shed(dir).await;
            self.moves.note(dir);
            self.cache.file(dir).is_some()
        })
    }

    fn renamed(self: Rc<Self>, rename: FileRename) -> LocalBoxFuture<'static, ()> {
        Box::pin(self.hear_of_rename(rename))
    }

    fn may_have_moved(&self, dir: FileId) {
        self.check_place(dir, None);
    }

    fn catch_up(self: Rc<Self>, dir: FileId) {
        spawn(self.catch_up_on(dir));
    }
}

impl Adapter {
    /// Whether the kernel may have `inode` in another directory than its attributes say.
    pub(in crate::calls) fn may_be_astray(&self, inode: &Inode, attr: &Attr) -> bool {
        attr.kind == FileKind::Directory
            && attr.links > 0
            && (self.is_in_another(inode, attr.parent) || can_move(inode) && self.following.is_adrift(inode))
    }

    /// Whether the dentry of the directory `inode` was last known to be in another than `parent`.
    pub(in crate::calls) fn is_in_another(&self, inode: &Inode, parent: FileId) -> bool {
        can_move(inode) && self.file_of(inode.last_parent()) != Some(parent)
    }

    /// Returns `attr` once the kernel has followed its directory, or after a moment if the call walks no `..`. Any call
    /// may hold a lock that this takes, or one for which a rename waits with such a lock. So a first try is sent back,
    /// and the second comes with none.
    pub(in crate::calls) async fn once_at_home(
        &self,
        inode: &Rc<Inode>,
        attr: Attr,
        request: &Request,
    ) -> Result<Attr, Errno> {
        let (thread, attr) = (request.header.thread, Attr { valid_until: Instant::ZERO, ..attr });
        if self.following.is_walking(thread) {
            return Ok(attr);
        }
        reached("a call waited for the kernel to follow its directory");
        let mut following = pin!(self.follow(inode, Cause::Moved(None)));
        let mut is_home = timeout(BRIEFLY, &mut following).await;
        if !matches!(is_home, Ok(true)) {
            let purpose = self.cache.kernel.purpose(thread).await;
            if !self.may_climb(thread, purpose).await {
                return Ok(attr);
            }
            let patience = match (purpose, self.retries.is_retrying(request)) {
                (Purpose::Rename { .. }, false) => Duration::ZERO,
                (Purpose::Rename { .. } | Purpose::Unknown, _) | (_, false) => UNSURE,
                (_, true) => PATIENTLY,
            };
            if is_home.is_err() {
                is_home = timeout(patience, following).await;
            }
            if matches!(purpose, Purpose::Rename { .. }) && !matches!(is_home, Ok(true)) {
                self.expect_second_try(request, inode.id, None);
            }
        }
        if is_home.unwrap_or(false) { Ok(attr) } else { Err(Errno::STALE) }
    }

    /// Whether the call of `thread` may walk `..`, by its own paths or by a symbolic link.
    pub(in crate::calls) async fn may_climb(&self, thread: u32, purpose: Purpose) -> bool {
        use Purpose::{Change, Look, Other, Remove, Rename};
        let (Look { climbs: false }
        | Rename { climbs: false, .. }
        | Remove { climbs: false }
        | Change { climbs: false }
        | Other { climbs: false }) = purpose
        else {
            return true;
        };
        for link in self.sightings.links(thread) {
            if self.fs.readlink(link).await.map_or(true, |target| climbs(&target)) {
                return true;
            }
        }
        false
    }
}

/// Rule 2.
impl Adapter {
    /// Notes that `thread` is being told of an inode that is new to the kernel.
    pub(in crate::calls) fn note_new_inode(&self, inode: &Inode, thread: u32) {
        if can_move(inode) {
            inode.file.presence.get_or_init(|| self.fs.be_present_in(inode.file.id));
            inode.file.receipts.add(self.cache.receipts.expect(thread));
        }
    }

    /// The directories that a rename here has seen under the names that it is about to move.
    pub(in crate::calls) fn directories_moving(&self, moving: &[(&Name, Option<Sighting>)]) -> Vec<FileId> {
        let inodes = moving.iter().filter_map(|(name, seen)| match seen {
            Some(Sighting::Shared(inode) | Sighting::Private(inode)) => self.cache.inode(*inode),
            _ => self.cache.inodes.borrow().called(name).cloned(),
        });
        inodes.map(|it| it.file.id).filter(|file| file.is_directory()).collect()
    }

    /// Has every other kernel follow a rename here, which has brought directories to these `places`, or has moved open `files`.
    /// False if it cannot wait for that.
    pub(in crate::calls) async fn announce_moves(
        &self,
        places: &[Place],
        files: Option<FileRename>,
        turn: Option<Turn>,
        followers: Option<Rc<Followers>>,
    ) -> bool {
        places.iter().for_each(|place| self.moves.note(place.dir));
        let announce = async |followers: Option<&Followers>| {
            let mut heard =
                join_all(places.iter().map(|place| self.fs.announce_move(place, followers))).await;
            if let Some(files) = &files {
                heard.push(self.fs.announce_rename(files, followers).await);
            }
            if heard.contains(&false) {
                count(&self.moves.unconfirmed);
            }
        };
        let followers = match (turn, followers) {
            (Some(_turn), _) => {
                let open = files.iter().flat_map(|it| it.files).flatten();
                let moved = Vec::from_iter(places.iter().map(|place| place.dir).chain(open));
                tokio::select! {
                    biased;
                    () = announce(None) => return true,
                    followers = self.pledges_in_place_of_turn(&moved) => followers,
                }
            }
            (None, Some(followers)) => followers,
            (None, None) => return self.announce_out_of_turn(announce(None)).await,
        };
        announce(Some(&followers)).await;
        true
    }

    /// Starts to follow `dir`, unless the kernel has it only at `place`.
    pub(crate) fn check_place(&self, dir: FileId, place: Option<Place>) {
        for inode in self.strays(dir, place.as_ref()) {
            drop(self.follow(&inode, Cause::Moved(place.clone())));
        }
    }

    /// Follows another node's move. False if that node should ask again.
    pub(crate) async fn hear_of_move(self: Rc<Self>, place: Place) -> bool {
        self.moves.note(place.dir);
        let following = async {
            let follow = |inode| self.follow(inode, Cause::Moved(Some(place.clone())));
            join_all(self.strays(place.dir, Some(&place)).iter().map(follow)).await;
            // In an exchange, the walk to one directory can drop the dentry of the other after that has arrived.
            let dropped =
                self.following.dropped_for(place.dir).into_iter().filter_map(|id| self.inode(id).ok());
            join_all(dropped.map(|inode| self.follow(&inode, Cause::Moved(None)))).await;
        };
        self.turns.while_awaited(following).await;
        self.following.dropped_for(place.dir).is_empty()
    }

    /// The inodes of `dir` that may not be at `place`.
    pub(super) fn strays(&self, dir: FileId, place: Option<&Place>) -> Vec<Rc<Inode>> {
        let mut inodes = self.cache.file(dir).map(|file| file.inodes()).unwrap_or_default();
        let is_there = |inode: &Inode| {
            place.is_some() && self.place(inode).as_ref() == place && !self.following.is_followed(inode)
        };
        inodes.retain(|inode| can_move(inode) && !is_there(inode));
        inodes
    }
}

/// Rule 3.
impl Adapter {
    /// The directories whose dentry a lookup of `name` may have been sent to confirm: by its name, and by its last.
    pub(in crate::calls) fn expected_under(&self, name: &Name) -> [Option<Rc<Inode>>; 2] {
        let former_names = self.moves.former_names.borrow();
        let former = former_names.get(name).filter(|(_, lost)| lost.elapsed() < LATE_MAX);
        let present = self.cache.inodes.borrow().called(name).cloned();
        let expected = [present, former.and_then(|(inode, _)| inode.upgrade())];
        expected.map(|inode| inode.filter(|inode| can_move(inode)))
    }

    /// Notes a lookup that has told `thread` what is under `name`, if that is not what the kernel may have `expected`.
    pub(in crate::calls) fn note_contradiction(
        &self,
        thread: u32,
        name: &Name,
        expected: [Option<Rc<Inode>>; 2],
        told: Sighting,
    ) {
        // Two inodes of one directory would take its name from each other for ever.
        let found = if let Sighting::Shared(inode) = told { self.file_of(inode) } else { None };
        if let Some(inode) = expected.into_iter().flatten().find(|inode| Some(inode.file.id) != found) {
            let mut contradicted = self.moves.contradicted.borrow_mut();
            make_room(&mut contradicted, |(.., when)| *when);
            contradicted.insert(thread, (name.clone(), Rc::downgrade(&inode), now()));
        }
    }

    /// Has the dentry of `inode` put back if it is in use. A walk of our own does not wait for that, but the move
    /// that it follows does.
    pub(in crate::calls) async fn put_back(&self, inode: Rc<Inode>, thread: u32, is_ours: bool) {
        self.cache.hear_background().await;
        if !inode.is_forgotten() {
            let following = self.follow(&inode, Cause::Dropped);
            if is_ours {
                self.following.goal_of(thread).inspect(|dir| self.following.note_drop(&inode, *dir));
            } else {
                pause_for(BRIEFLY, following).await;
            }
        }
    }
}

/// Rule 4.
impl Adapter {
    /// The inode that `dir` may have under another name, unless it surely has one under `name`.
    pub(in crate::calls) fn stray_for(&self, name: &Name, dir: FileId) -> Option<Rc<Inode>> {
        if let Some(named) = self.cache.inodes.borrow().find(name, dir) {
            return self.following.is_adrift(&named).then_some(named);
        }
        let inodes = self.cache.file(dir)?.inodes().into_iter().filter(|inode| can_move(inode));
        inodes.max_by_key(|inode| inode.name().is_some())
    }

    /// Whether the sender of `request` may be given `stray` under `name`. If a lock is taken the call must start again,
    /// which it can do once, and `mkdir` cannot. A rename would take two names with one inode for done.
    pub(in crate::calls) async fn may_fetch(
        &self,
        stray: &Rc<Inode>,
        name: &Name,
        request: &Request,
    ) -> bool {
        let thread = request.header.thread;
        self.cache.expire_name(stray).await;
        // One that has yet to get a dentry takes no lock to move.
        let is_nowhere = stray.is_anonymous.get()
            && (!self.following.is_adrift(stray) || self.following.was_given_as(stray, name));
        if self.following.is_walking(thread) || is_nowhere {
            return true;
        }
        let is_look = matches!(self.cache.kernel.purpose(thread).await, Purpose::Look { .. });
        let is_second_try = self.retries.is_retrying(request) || self.following.has_fetched(thread);
        if is_look && !is_second_try && !self.lies_above(stray, name.0) {
            return true;
        }
        // If the dentry is here already, an alias would displace it.
        let following = self.follow(stray, Cause::Moved(None));
        if self.following.was_given_as(stray, name) || stray.name().as_ref() == Some(name) {
            pause_for(BRIEFLY, following).await;
        }
        false
    }

    /// Notes a reply that gives `stray` to `thread` under `name`, in `parent`. The reply must follow at once: a walk of
    /// ours that came before it would be undone.
    pub(in crate::calls) fn note_fetch(&self, stray: &Rc<Inode>, name: &Name, parent: FileId, thread: u32) {
        let place = Place { dir: stray.file.id, parent, name: name.1.to_vec() };
        reached("a lookup fetched a directory from its old place");
        stray.file.receipts.add(self.cache.receipts.expect(thread));
        drop(self.follow(stray, Cause::Fetched(thread, name.clone(), place)));
        if !self.following.is_walking(thread) {
            self.retries.note_fetch(thread, stray.id);
        }
    }

    /// Whether the kernel may have `inode` on its way to `below`. It would then refuse the move with `ELOOP`.
    fn lies_above(&self, inode: &Inode, below: NodeId) -> bool {
        self.way_up(below).any(|it| it.id == inode.id)
    }

    /// The inode of `dir`, and those that the kernel last had above it.
    pub(in crate::calls) fn way_up(&self, dir: NodeId) -> impl Iterator<Item = Rc<Inode>> {
        let above = |it: &Rc<Inode>| self.inode(it.last_parent()).ok().filter(|_| it.id != NodeId::ROOT);
        std::iter::successors(self.inode(dir).ok(), above).take(libc::PATH_MAX as usize)
    }
}
