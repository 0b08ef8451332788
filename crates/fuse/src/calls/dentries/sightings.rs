//! What each thread has looked up last.
//!
//! The request for a removal or a rename carries only names. But the kernel then moves the dentries that *it* has
//! found under them, and marks dead the directory that it believes has gone, whatever another node has done since.
//! Unless a name is [`trusted`](crate::calls::dentries::trusted), the calling thread has just looked it up itself, with the directory locked.
//! Its last two lookups therefore say exactly which inodes the kernel means.

use std::cell::{Cell, RefCell};

use allmend_format::FileId;
use rustc_hash::FxHashMap;

use crate::cache::inodes::Name;
use crate::protocol::abi::NodeId;

/// We do not hear of a thread's end, so the older half of the records goes when there are this many. None goes by
/// the clock, since a thread may wait in the kernel for as long as the disk is away.
const THREADS_MAX: usize = 16 << 10;

/// A call has at most two paths, and each walk follows at most 40 symbolic links (`MAXSYMLINKS`).
const LINKS_MAX: usize = 80;

/// What a lookup has told its thread.
#[derive(Clone, Copy, PartialEq)]
pub enum Sighting {
    Nothing,
    Shared(NodeId),
    /// An inode that no other thread is given, and that the kernel may as well mark dead.
    Private(NodeId),
}

#[derive(Default)]
pub struct Sightings {
    threads: RefCell<FxHashMap<u32, Thread>>,
    lookups: Cell<u64>,
}

#[derive(Default)]
struct Thread {
    /// The count of all lookups at its last one.
    turn: u64,
    /// Two different names, the later first.
    names: [Option<(Name, Sighting)>; 2],
    /// The same count at the earlier of those.
    turn_before: u64,
    /// How many of those it has looked up since its last request of another kind.
    run: usize,
    /// The symbolic links that it has found, the latest first.
    links: Vec<FileId>,
}

impl Sightings {
    /// The count of all lookups so far.
    pub fn turn(&self) -> u64 {
        self.lookups.get()
    }

    pub fn note(&self, thread: u32, name: Name, sighting: Sighting) {
        let mut threads = self.threads.borrow_mut();
        make_room(&mut threads, |thread| thread.turn);
        self.lookups.update(|count| count + 1);
        let Thread { turn, turn_before, names, run, .. } = threads.entry(thread).or_default();
        let is_another = names[0].as_ref().is_some_and(|(last, _)| *last != name);
        if is_another {
            names.swap(0, 1);
            *turn_before = *turn;
        }
        *run = (*run + usize::from(is_another)).clamp(1, names.len());
        (*turn, names[0]) = (self.lookups.get(), Some((name, sighting)));
    }

    /// `thread` has sent a request that is no lookup.
    pub fn end_run(&self, thread: u32) {
        self.threads.borrow_mut().entry(thread).and_modify(|seen| seen.run = 0);
    }

    /// Whether the last request of `thread` was a lookup of `name` too.
    pub fn is_repeating(&self, thread: u32, name: &Name) -> bool {
        let is_it =
            |seen: &Thread| seen.run > 0 && seen.names[0].as_ref().is_some_and(|(last, _)| last == name);
        self.threads.borrow().get(&thread).is_some_and(is_it)
    }

    /// What `thread` has found just before it came to `name`, with only lookups since.
    pub fn just_before(&self, thread: u32, name: &Name) -> Option<(Name, NodeId)> {
        let threads = self.threads.borrow();
        let seen = threads.get(&thread).filter(|_| thread != 0)?;
        let (other, sighting) = seen.names[..seen.run].iter().flatten().find(|(other, _)| other != name)?;
        let Sighting::Shared(inode) = sighting else { return None };
        Some((other.clone(), *inode))
    }

    /// Notes that `thread` has found a symbolic `link`. The kernel keeps targets, so no request need say that it follows one.
    pub fn note_link(&self, thread: u32, link: FileId) {
        let mut threads = self.threads.borrow_mut();
        let links = &mut threads.entry(thread).or_default().links;
        links.retain(|other| *other != link);
        links.truncate(LINKS_MAX - 1);
        links.insert(0, link);
    }

    /// The symbolic links that the present call of `thread` may be following.
    pub fn links(&self, thread: u32) -> Vec<FileId> {
        self.threads.borrow().get(&thread).map(|seen| seen.links.clone()).unwrap_or_default()
    }

    /// Whether the last that `thread` has done is to look `inode` up. If not, it has come by a descriptor or a
    /// working directory.
    pub fn has_just_found(&self, thread: u32, inode: NodeId) -> bool {
        let is_last =
            |seen: &Thread| seen.names[0].as_ref().is_some_and(|(_, it)| *it == Sighting::Shared(inode));
        thread == 0 || self.threads.borrow().get(&thread).is_some_and(is_last)
    }

    /// Whether either of the last two names that `thread` has looked up was that of `inode`.
    pub fn has_found(&self, thread: u32, inode: NodeId) -> bool {
        let either = [Sighting::Shared(inode), Sighting::Private(inode)];
        let has = |seen: &Thread| seen.names.iter().flatten().any(|(_, it)| either.contains(it));
        self.threads.borrow().get(&thread).is_some_and(has)
    }

    /// Whether either of the last two names that `thread` has looked up is in `dir`.
    pub fn has_looked_in(&self, thread: u32, dir: NodeId) -> bool {
        let has = |seen: &Thread| seen.names.iter().flatten().any(|((parent, _), _)| *parent == dir);
        self.threads.borrow().get(&thread).is_some_and(has)
    }

    /// `thread` has done with what it has looked up.
    pub fn clear(&self, thread: u32) {
        self.threads.borrow_mut().remove(&thread);
    }

    /// What `thread` has last found under each of `names`, and in which [turn](Sightings::turn). That is not known of the
    /// threads outside our PID namespace, which all have the id 0.
    pub fn take<const N: usize>(&self, thread: u32, names: [&Name; N]) -> [Option<(Sighting, u64)>; N] {
        let seen = self.threads.borrow_mut().remove(&thread).filter(|_| thread != 0).unwrap_or_default();
        let lookups = || seen.names.iter().flatten().zip([seen.turn, seen.turn_before]);
        names.map(|name| lookups().find(|((other, _), _)| other == name).map(|((_, it), turn)| (*it, turn)))
    }
}

/// Keeps a table of threads below [`THREADS_MAX`], by dropping those that were last heard of longest ago.
pub(in crate::calls) fn make_room<I, T, K: Ord + Copy>(
    threads: &mut FxHashMap<I, T>,
    last_heard: impl Fn(&T) -> K,
) {
    if threads.len() >= THREADS_MAX {
        let mut times: Vec<_> = threads.values().map(&last_heard).collect();
        let median = *times.select_nth_unstable(THREADS_MAX / 2).1;
        threads.retain(|_, thread| last_heard(thread) > median);
    }
}
