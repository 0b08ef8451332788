//! Keeping `ESTALE` from reaching a program.
//!
//! A call by path is a lookup and then a request, and another node can replace and free the file in between. On
//! `ESTALE` the kernel walks the path again, but only once (`retry_estale`). So whatever a thread looks up after
//! an `ESTALE` is held open for a moment, and its second try cannot lose. To hold every file that is looked up
//! would cost a message for each that is deleted.
//!
//! A thread counts as retrying until a request of its has been answered that can end a call. A `GETATTR` may be a
//! `stat` or a check of permissions, so it ends none. But no walk goes on from a file that is no directory. If a thread
//! counts for too long, that costs only a hold.
//!
//! The kernel also says `ESTALE` by itself, if it cannot move the dentry of a directory that a lookup has fetched (see
//! `moves`). A walk that has got past that asks about that directory next, so any other request is a second try's.
//!
//! A removal or a rename is sent back if it would have the kernel mark a living directory dead (see
//! `Adapter::doomed`). Its second try finds a *private* inode under that name, which may as well be dead. But if that
//! directory could not be removed, it keeps its inode. Should it be displaced too, the call fails as it would have at that lookup.
//! A rename onto its own name removes nothing, so its directory need not be empty.
//! A rename that is sent back for a removed directory on its way gets a private target too, since it cannot be sent back again.
//!
//! A create is sent back if it meets a symbolic link, a FIFO or a stranger's file in a sticky directory, which the kernel
//! must follow, open or judge by itself. If the name is empty again by then, its second try finds that *obstacle* all the
//! same, and so sends no second create.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{Bug, Instant, now, planted, sleep, spawn};
use allmend_fs::{Entry, FileId, Handle};
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use crate::cache::count;
use crate::cache::inodes::Name;
use crate::calls::dentries::sightings::make_room;
use crate::calls::{Adapter, Answer};
use crate::kernel::ending;
use crate::protocol::abi::{NodeId, Opcode};
use crate::protocol::reply::Reply;
use crate::protocol::request::Request;

/// How long the threads outside our PID namespace count as retrying. They all have the id 0, so no answer ends that.
const UNSEEN_RETRY_MAX: Duration = Duration::from_secs(60);

/// How long a file is held for the request that follows its lookup.
const HOLD: Duration = Duration::from_secs(1);

/// A call names at most two files, and each may be looked up twice.
const HELD_MAX: usize = 4;

/// The threads that are retrying.
#[derive(Default)]
pub struct Retries {
    threads: RefCell<FxHashMap<u32, Retry>>,
    /// The directory that each thread's last request has fetched, and when.
    fetched: RefCell<FxHashMap<u32, (NodeId, Instant)>>,
    pub sent_back: Cell<u64>,
}

struct Retry {
    since: Instant,
    target: Option<Target>,
    obstacle: Option<(Name, Entry)>,
    /// What it has looked up last.
    found: Vec<Held>,
    /// Whether it has asked for the attributes of a file that is no directory.
    has_arrived: bool,
}

struct Held {
    inode: NodeId,
    is_directory: bool,
    handle: Weak<Handle>,
}

impl Retry {
    fn new(target: Option<Target>, obstacle: Option<(Name, Entry)>) -> Self {
        Self { since: now(), target, obstacle, found: Vec::new(), has_arrived: false }
    }
}

/// The name under which a call that was sent back is to find a private inode.
#[derive(Clone)]
struct Target {
    /// Only the last component counts, since the second walk may lead to another parent. This is its [`ending`].
    ending: u64,
    /// The names like it that the first try has used for something else.
    spared: Vec<Name>,
    /// Whether the first try was a rename of this very name.
    is_source: bool,
    /// The last lookup, if no walk can go on from what it found.
    dead_end: Option<Name>,
    /// Why the directory that was last found under such a name could not be removed.
    refusal: Option<(Name, Errno)>,
    /// That directory, and where it was found.
    found: Option<(Name, FileId)>,
}

impl Target {
    fn new(ending: u64, spared: Vec<Name>) -> Self {
        Self { ending, spared, is_source: false, dead_end: None, refusal: None, found: None }
    }
}

impl Retries {
    pub fn is_retrying(&self, request: &Request) -> bool {
        let thread = request.header.thread;
        let threads = self.threads.borrow();
        threads.get(&thread).is_some_and(|retry| thread != 0 || retry.since.elapsed() < UNSEEN_RETRY_MAX)
    }

    /// Notes that an earlier node has sent `thread` back, perhaps from a target whose name has this `ending`.
    pub fn inherit(&self, thread: u32, ending: Option<u64>) {
        self.threads
            .borrow_mut()
            .insert(thread, Retry::new(ending.map(|it| Target::new(it, Vec::new())), None));
    }

    /// What a successor needs for that.
    pub fn ending_for(&self, thread: u32) -> Option<u64> {
        Some(self.threads.borrow().get(&thread)?.target.as_ref()?.ending)
    }

    /// Notes that the second try of `thread` has ended.
    pub fn end(&self, thread: u32) {
        self.threads.borrow_mut().remove(&thread);
    }

    /// When the sender of `request` was last sent back, if it is retrying.
    pub fn since(&self, request: &Request) -> Option<Instant> {
        self.is_retrying(request).then(|| self.threads.borrow()[&request.header.thread].since)
    }

    /// Whether a directory that the sender of `request` finds under `name` is to get a private inode.
    pub fn wants_private(&self, request: &Request, name: &Name) -> bool {
        let is_for = |target: &Target| {
            target.ending == ending(&name.1)
                && !target.spared.contains(name)
                && target.dead_end.as_ref().is_none_or(|dead_end| dead_end == name)
        };
        self.is_retrying(request)
            && self.threads.borrow()[&request.header.thread].target.as_ref().is_some_and(is_for)
    }

    /// Notes that the call which has just been sent back was to rename its target to the name that it has.
    pub fn note_own_name(&self, request: &Request) {
        self.with_target(request, |target| target.is_source = true);
    }

    /// Notes that a second try has found `dir` under a `name` like its target's. If it has just found another directory there, it
    /// is taken to be renaming that name to itself.
    pub fn note_found(&self, request: &Request, name: &Name, dir: FileId) {
        self.with_target(request, |target| {
            let before = target.found.replace((name.clone(), dir));
            target.is_source |= before.is_some_and(|(other, file)| other == *name && file != dir);
        });
    }

    /// Whether either has been noted.
    pub fn is_onto_own_name(&self, request: &Request) -> bool {
        self.with_target(request, |target| target.is_source && request.header.thread != 0) == Some(true)
    }

    fn with_target<T>(&self, request: &Request, look: impl FnOnce(&mut Target) -> T) -> Option<T> {
        self.threads.borrow_mut().get_mut(&request.header.thread)?.target.as_mut().map(look)
    }

    /// Notes what would keep the sender of `request` from removing the directory that it has found under `name`.
    pub fn note_refusal(&self, request: &Request, name: &Name, refusal: Option<Errno>) {
        self.with_target(request, |target| target.refusal = refusal.map(|refusal| (name.clone(), refusal)));
    }

    /// What has been noted so.
    pub fn refusal(&self, request: &Request, name: &Name) -> Option<Errno> {
        let threads = self.threads.borrow();
        let retry = threads.get(&request.header.thread).filter(|_| request.header.thread != 0)?;
        let (refused, refusal) = retry.target.as_ref()?.refusal.as_ref()?;
        (refused == name).then_some(*refusal)
    }

    /// A request has come. If its thread's second try had arrived, a lookup belongs to the next call.
    pub fn walks_on(&self, opcode: Opcode, request: &Request) {
        let (mut threads, thread) = (self.threads.borrow_mut(), request.header.thread);
        if thread == 0 {
            return;
        }
        if opcode == Opcode::Lookup && threads.get(&thread).is_some_and(|retry| retry.has_arrived) {
            threads.remove(&thread);
        }
        if self.fetched.borrow_mut().remove(&thread).is_some_and(|(dir, _)| dir != request.inode()) {
            make_room(&mut threads, |retry| retry.since);
            threads.entry(thread).or_insert(Retry::new(None, None));
        }
    }

    /// Notes that `thread` is being given a directory whose dentry may be elsewhere.
    pub fn note_fetch(&self, thread: u32, dir: NodeId) {
        let mut fetched = self.fetched.borrow_mut();
        make_room(&mut fetched, |(_, when)| *when);
        fetched.insert(thread, (dir, now()));
    }

    /// Notes a lookup. A second try that meets a dead end sends no request that would end it. But then the kernel
    /// asks at most for that name again, so a lookup of any other belongs to the next call.
    pub fn looked_up(&self, request: &Request, name: &Name, is_dead_end: bool) {
        let (mut threads, thread) = (self.threads.borrow_mut(), request.header.thread);
        let Some(retry) = threads.get_mut(&thread).filter(|_| thread != 0) else { return };
        retry.obstacle.take_if(|(obstacle, _)| is_dead_end || obstacle == name);
        retry.target.take_if(|target| target.dead_end.as_ref().is_some_and(|dead_end| dead_end != name));
        if let Some(target) = &mut retry.target {
            target.dead_end = is_dead_end.then(|| name.clone());
        }
    }

    /// Sends back a call that was about to remove or replace `target`, and that has used `others` on its way.
    pub fn send_back(&self, request: &Request, target: &Name, others: impl Iterator<Item = Name>) -> Errno {
        let spared = others.filter(|other| other.1 == target.1 && other != target).collect();
        self.send_back_to(request, Target::new(ending(&target.1), spared))
    }

    /// Sends back a rename that may not have come to its target yet, whose name has this `ending`.
    pub fn send_back_early(&self, request: &Request, ending: u64) -> Errno {
        self.send_back_to(request, Target::new(ending, Vec::new()))
    }

    fn send_back_to(&self, request: &Request, target: Target) -> Errno {
        let retry = Retry::new(Some(target), None);
        self.threads.borrow_mut().insert(request.header.thread, retry);
        Errno::STALE
    }

    /// What the first try of the sender's create has met under `name`.
    pub fn obstacle(&self, request: &Request, name: &Name) -> Option<Entry> {
        let threads = self.threads.borrow();
        let retry = threads.get(&request.header.thread).filter(|_| request.header.thread != 0)?;
        retry.obstacle.as_ref().filter(|(obstacle, _)| obstacle == name).map(|(_, entry)| *entry)
    }

    /// The files that must stay open for as long as `request` takes.
    pub fn held_for(&self, request: &Request) -> Vec<Rc<Handle>> {
        let threads = self.threads.borrow();
        let found = threads.get(&request.header.thread).into_iter().flat_map(|retry| &retry.found);
        found.filter_map(|held| held.handle.upgrade()).collect()
    }

    /// Notes an answer, and returns what to send.
    pub fn answered(&self, opcode: Opcode, request: &Request, answer: Answer) -> Answer {
        let (mut threads, thread) = (self.threads.borrow_mut(), request.header.thread);
        let is_stale = matches!(answer, Err(Errno::STALE));
        if let (Opcode::Getattr, Ok(Reply::Attributes(attr, _))) = (opcode, &answer) {
            let is_directory = attr.mode & libc::S_IFMT == libc::S_IFDIR;
            threads.entry(thread).and_modify(|retry| retry.has_arrived = !is_directory);
            return answer;
        }
        // The threads outside our PID namespace all have the id 0, so one's answer says nothing of another. Nor
        // does the answer to a read-ahead or a release, for which its thread has not waited.
        let may_end_call = thread != 0
            && !matches!(opcode, Opcode::Lookup | Opcode::Readlink | Opcode::Getxattr)
            && !matches!(opcode, Opcode::Read | Opcode::Write | Opcode::Release | Opcode::Releasedir);
        let ended = if may_end_call && !threads.is_empty() { threads.remove(&thread) } else { None };
        if !is_stale {
            return answer;
        }
        let target = ended.as_ref().and_then(|retry| retry.target.clone());
        let obstacle = ended.as_ref().and_then(|retry| retry.obstacle.clone());
        // Only a directory whose lock is on another node can be freed although it was held. Any other file has outlasted
        // its hold, which says nothing of whether its name is empty.
        let is_it = |held: &Held| held.is_directory && held.inode == request.inode();
        if ended.is_some_and(|retry| retry.found.iter().any(is_it)) {
            return Err(Errno::NOENT);
        }
        count(&self.sent_back);
        make_room(&mut threads, |retry| retry.since);
        threads.entry(thread).or_insert(Retry::new(target, obstacle)).since = now();
        answer
    }
}

impl Adapter {
    /// Sends back a create that has met `obstacle` under `name`, and keeps that open for its second try.
    pub(in crate::calls) fn send_back_to(
        &self,
        request: &Request,
        obstacle: (Name, Entry),
        handle: Handle,
    ) -> Errno {
        self.keep_for_a_moment(Rc::new(handle));
        let retry = Retry::new(None, Some(obstacle));
        self.retries.threads.borrow_mut().insert(request.header.thread, retry);
        Errno::STALE
    }

    /// Keeps `handle` open for the retrying sender of `request`, which is being told that it has found `inode`.
    pub(in crate::calls) fn hold(&self, request: &Request, inode: NodeId, handle: Handle) {
        if planted(Bug::SecondEstale) {
            return;
        }
        let handle = Rc::new(handle);
        if let Some(Retry { found, .. }) = self.retries.threads.borrow_mut().get_mut(&request.header.thread) {
            found.drain(..found.len().saturating_sub(HELD_MAX - 1));
            found.push(Held {
                inode,
                is_directory: handle.file().is_directory(),
                handle: Rc::downgrade(&handle),
            });
        }
        self.keep_for_a_moment(handle);
    }

    fn keep_for_a_moment(&self, handle: Rc<Handle>) {
        let cache = self.cache.clone();
        spawn(async move {
            sleep(HOLD).await;
            // This node may have been paused.
            cache.hear_backlog().await;
            drop(handle);
        });
    }
}

#[cfg(test)]
mod tests {
    use allmend_env::sim::Sim;
    use bytes::Bytes;
    use zerocopy::{FromZeros, IntoBytes};

    use super::*;
    use crate::protocol::abi::InHeader;

    /// Sends a rename back, lets `meanwhile` happen, and says whether its second try gets a private inode.
    fn is_remembered(meanwhile: impl AsyncFnOnce(&Retries, &Request)) -> bool {
        let request = Request::parse(InHeader { thread: 7, ..InHeader::new_zeroed() }.as_bytes()).unwrap();
        let (retries, target) = (Retries::default(), (NodeId::ROOT, Bytes::from("dir")));
        Sim::new(0).block_on(async {
            let refusal = retries.send_back(&request, &target, std::iter::empty());
            _ = retries.answered(Opcode::Rename, &request, Err(refusal));
            meanwhile(&retries, &request).await;
            retries.is_retrying(&request) && retries.wants_private(&request, &target)
        })
    }

    #[test]
    fn a_second_try_that_outlasts_the_hold_on_its_file_is_not_told_that_the_name_is_empty() {
        let request = Request::parse(InHeader { thread: 7, ..InHeader::new_zeroed() }.as_bytes()).unwrap();
        let retries = Retries::default();
        let error = Sim::new(0).block_on(async {
            _ = retries.answered(Opcode::Open, &request, Err(Errno::STALE));
            let held = Held { inode: request.inode(), is_directory: false, handle: Weak::new() };
            retries.threads.borrow_mut().get_mut(&7).unwrap().found.push(held);
            retries.answered(Opcode::Open, &request, Err(Errno::STALE)).err()
        });
        assert_eq!(error, Some(Errno::STALE));
    }

    #[test]
    fn a_second_try_may_wait_in_the_kernel_for_as_long_as_the_disk_is_away() {
        assert!(is_remembered(async |_, _| sleep(Duration::from_secs(300)).await));
    }

    #[test]
    fn a_second_try_is_ended_by_its_own_answer_and_not_by_that_to_an_earlier_read_ahead() {
        let outlasts = |opcode| {
            is_remembered(async |retries, request| _ = retries.answered(opcode, request, Ok(Reply::Empty)))
        };
        assert_eq!([Opcode::Read, Opcode::Rename].map(outlasts), [true, false]);
    }
}
