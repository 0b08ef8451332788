//! Noticing bytes that the kernel has copied into a page after that page had left its file.
//!
//! A read into a shared mapping pins its pages and fills them later. A drop ignores pins, and no request tells of one. But
//! to pin a page makes it dirty, so it is written back before anybody can drop it. Before it answers that write-back, the
//! node takes a reference to the page itself, a *witness*, and keeps a copy of what was written.
//!
//! **A witness that has left its file, and differs from its last write-back, has taken bytes that the file will never get.**
//! No plain store can cause that: it makes its page dirty, and cannot reach one that has been dropped.
//!
//! Nothing says when a pin has ended. So witnesses stay until the file's last mapper has gone, or until later ones need the `room`.

mod room;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{Instant, now, pause_for, sleep, spawn, timeout, yield_now};
use futures::FutureExt;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::Mutex;

pub(super) use self::room::Copiers;
use super::Cache;
use super::inodes::{File, Inode};
use super::pages::{PATIENCE, WHOLE_FILE};
use crate::kernel::{HELD_PAGES_MAX, HeldPages, Holding};
use crate::protocol::abi::NodeId;

/// A shelf takes two descriptors, and so counts for at least this many pages.
const SHELF_PAGES_MIN: usize = 8;

/// How long the node tries to get at some pages.
const REACH_MAX: Duration = Duration::from_secs(3);

/// How many calls take pages at a time. Each has two threads.
pub(super) const HOLDERS_MAX: usize = 8;

/// How long a page is given to become dirty after a copy into it.
const DIRTYING_MAX: Duration = Duration::from_millis(500);

/// After so many write-backs of one page each, in order, a drop is taken to be under way.
const SINGLES_MAX: u32 = 4;

/// Those of one file.
#[derive(Default)]
pub struct Witnesses {
    /// Oldest first.
    shelves: RefCell<VecDeque<Shelf>>,
    /// Those that differed when they had to make room, with what their pages held then.
    retired: RefCell<Vec<(Rc<Witness>, Vec<u8>)>>,
    /// Those whose pages have yet to be taken.
    wanted: RefCell<VecDeque<Rc<Witness>>>,
    /// Those that no fill has followed. Only a fill brings another page, so each write-back there is of the same one.
    current: RefCell<FxHashMap<(NodeId, u64), Weak<Witness>>>,
    /// By the offset of their page.
    excuses: RefCell<FxHashMap<u64, Vec<Excuse>>>,
    made: Cell<u64>,
    /// Where the last pages ended that were taken one by one, and how many those were.
    singles: Cell<(u64, u32)>,
    taking: Mutex<()>,
    /// Held from a search for losses until its outcome is recorded.
    pub hearing: Mutex<()>,
    /// When the last thorough search began that has found nothing.
    pub cleared_at: Cell<Option<Instant>>,
}

struct Shelf {
    pages: Box<dyn HeldPages>,
    /// In the order of `pages`, each with the number of its bytes there.
    witnesses: Vec<(Rc<Witness>, usize)>,
}

impl Shelf {
    fn last_number(&self) -> u64 {
        self.witnesses.last().expect("no shelf is empty").0.number
    }

    /// The room that it takes. That of a pipe is a power of two.
    fn room_pages(&self) -> usize {
        self.witnesses.len().next_power_of_two().max(SHELF_PAGES_MIN)
    }

    fn written_at(&self) -> Option<Instant> {
        self.witnesses.iter().map(|(it, _)| it.written_at.get()).max()
    }
}

struct Witness {
    number: u64,
    inode: NodeId,
    bytes: Range<u64>,
    /// As last written back, less what the kernel may have cleared.
    written: RefCell<Vec<u8>>,
    written_at: Cell<Instant>,
    is_retired: Cell<bool>,
    has_left: Cell<bool>,
    /// Whether it has been seen to differ since its last write-back.
    has_differed: Cell<bool>,
}

/// Bytes that the node has written to the file itself, and that its reply will also put in a dropped page.
struct Excuse {
    /// That page is among the witnesses with a smaller number.
    before: u64,
    start: usize,
    bytes: Vec<u8>,
}

impl Witnesses {
    pub fn is_empty(&self) -> bool {
        self.shelves.borrow().is_empty() && self.retired.borrow().is_empty()
    }

    pub async fn any_is_found_to_differ(&self) -> bool {
        let _hearing = self.hearing.lock().await;
        !self.differing().await.is_empty()
    }

    /// The same in one turn, which can take milliseconds.
    pub fn any_differs(&self) -> bool {
        !self.differing_retired().is_empty()
            || self.shelves.borrow().iter().any(|it| !self.differing_on(it).is_empty())
    }

    /// For a file that nobody can store to any more.
    pub fn dismiss(&self) {
        self.shelves.take();
        self.retired.take();
        self.current.take();
        self.excuses.take();
    }

    /// Notes that the kernel will clear the pages of `inode` from `size` on, and write none of that back.
    pub(super) fn cut(&self, inode: NodeId, size: u64) {
        for witness in self.current.borrow().values().filter_map(Weak::upgrade).filter(|it| it.inode == inode)
        {
            witness.written.borrow_mut().truncate(size.saturating_sub(witness.bytes.start) as usize);
        }
    }

    /// Those that differ from their last write-back, with what they hold. Other calls get their turn after each shelf.
    async fn differing(&self) -> Vec<(Rc<Witness>, Vec<u8>)> {
        let (mut found, mut next, made) = (Vec::new(), 0, self.made.get());
        while next < made {
            match self.shelves.borrow().iter().find(|it| it.last_number() >= next) {
                Some(shelf) => {
                    found.extend(self.differing_on(shelf));
                    next = shelf.last_number() + 1;
                }
                None => break,
            }
            yield_now().await;
        }
        found.extend(self.differing_retired());
        found
    }

    /// One that cannot be read counts among them.
    fn differing_on(&self, shelf: &Shelf) -> Vec<(Rc<Witness>, Vec<u8>)> {
        let contents = shelf.pages.contents().unwrap_or_default();
        let (mut rest, mut found) = (&contents[..], Vec::new());
        for (witness, length) in &shelf.witnesses {
            let page = rest.split_off(..*length);
            if page.is_none_or(|page| self.differs(witness, page)) {
                found.push((witness.clone(), page.unwrap_or_default().to_vec()));
            }
        }
        found
    }

    /// The others are forgotten.
    fn differing_retired(&self) -> Vec<(Rc<Witness>, Vec<u8>)> {
        self.retired.borrow_mut().retain(|(witness, page)| self.differs(witness, page));
        self.retired.borrow().clone()
    }

    fn differs(&self, witness: &Witness, page: &[u8]) -> bool {
        let mut written = witness.written.borrow_mut();
        written.truncate(page.len());
        let page = &page[..written.len()];
        if page != *written && self.is_excused(witness, &written, page) {
            written.copy_from_slice(page);
        }
        page != *written
    }

    fn is_excused(&self, witness: &Witness, written: &[u8], page: &[u8]) -> bool {
        let excuses = self.excuses.borrow();
        let Some(excuses) = excuses.get(&witness.bytes.start) else { return false };
        let excuses = &excuses[excuses.partition_point(|it| it.before <= witness.number)..];
        let covers =
            |it: &Excuse, at: usize| at >= it.start && it.bytes.get(at - it.start) == Some(&page[at]);
        (0..page.len()).all(|at| page[at] == written[at] || excuses.iter().any(|it| covers(it, at)))
    }

    fn shelve(&self, taken: Vec<Rc<Witness>>, Holding { pages, lengths }: Holding) {
        let witnesses = Vec::from_iter(taken.into_iter().zip(lengths).filter(|(_, length)| *length > 0));
        let mut shelves = self.shelves.borrow_mut();
        if witnesses.is_empty() {
            return;
        }
        if let Some(last) = shelves.back_mut()
            && last.pages.append(&*pages)
        {
            last.witnesses.extend(witnesses);
        } else {
            shelves.push_back(Shelf { pages, witnesses });
        }
    }

    fn room_pages(&self) -> usize {
        self.shelves.borrow().iter().map(Shelf::room_pages).sum()
    }

    /// Lets the pages of a shelf go, but keeps what they have shown so far.
    fn retire(&self, index: usize) {
        let shelf = self.shelves.borrow_mut().remove(index).expect("it has just been chosen");
        self.retired.borrow_mut().extend(self.differing_on(&shelf));
        let mut current = self.current.borrow_mut();
        for (witness, _) in shelf.witnesses {
            let place = (witness.inode, witness.bytes.start);
            witness.is_retired.set(true);
            drop(witness);
            if current.get(&place).is_some_and(|it| it.strong_count() == 0) {
                current.remove(&place);
            }
        }
        let oldest = self.shelves.borrow().front().map_or(0, |it| it.witnesses[0].0.number);
        self.excuses.borrow_mut().retain(|_, excuses| {
            excuses.retain(|it| it.before > oldest);
            !excuses.is_empty()
        });
    }
}

impl Cache {
    /// Must come as the write-back of `data` arrives, and end before its reply. Until then the page cannot go.
    pub async fn witness(&self, inode: &Inode, offset: u64, data: &[u8]) {
        let (all, page_bytes) = (&inode.file.pages().witnesses, self.kernel.page_bytes() as usize);
        let made_before = all.made.get();
        for (page, start) in data.chunks(page_bytes).zip((offset..).step_by(page_bytes)) {
            let bytes = start..start + page.len() as u64;
            let written = page[..(inode.end_of_uncleared(&bytes) - start) as usize].to_vec();
            let mut current = all.current.borrow_mut();
            match current.get(&(inode.id, start)).and_then(Weak::upgrade) {
                Some(same) if bytes.end <= same.bytes.end && !same.is_retired.get() => {
                    same.written.replace(written);
                    same.written_at.set(now());
                    same.has_differed.set(false);
                }
                earlier => {
                    // It is retired, or the file has grown within this page. So another witness takes over.
                    earlier.inspect(|it| {
                        it.written.take();
                        it.written_at.set(now());
                    });
                    let new = Rc::new(Witness {
                        number: all.made.replace(all.made.get() + 1),
                        inode: inode.id,
                        bytes,
                        written: written.into(),
                        written_at: now().into(),
                        is_retired: false.into(),
                        has_left: false.into(),
                        has_differed: false.into(),
                    });
                    current.insert((inode.id, start), Rc::downgrade(&new));
                    all.wanted.borrow_mut().push_back(new);
                }
            }
        }
        let made = all.made.get();
        if made > made_before {
            let _taking = all.taking.lock().await;
            while all.wanted.borrow().front().is_some_and(|first| first.number < made) {
                self.take_wanted(&inode.file).await;
            }
        }
    }

    /// Takes the pages of as many waiting witnesses as one call can.
    async fn take_wanted(&self, file: &Rc<File>) {
        let all = &file.pages().witnesses;
        let inode = all.wanted.borrow()[0].inode;
        let count =
            all.wanted.borrow().iter().take(HELD_PAGES_MAX).take_while(|it| it.inode == inode).count();
        let taken = Vec::from_iter(all.wanted.borrow_mut().drain(..count));
        let ((last_end, singles), bytes) = (all.singles.get(), &taken[0].bytes);
        let singles = if count == 1 && last_end == bytes.start { singles % SINGLES_MAX + 1 } else { 0 };
        all.singles.set((bytes.end, singles));
        match self.hold(file, &taken).await {
            Some(holding) if file.is_mapped() => {
                if singles == SINGLES_MAX {
                    // A drop sends each page only when the last is answered. This has the rest sent together, and runs on by itself.
                    drop(self.kernel.send_dirty_pages_of(inode, bytes.end..u64::MAX, false));
                }
                all.shelve(taken, holding);
                self.make_room_beside(file).await;
            }
            // The write-backs must go on. Their pages have no witness until they are written back again.
            _ => all.wanted.borrow_mut().clear(),
        }
    }

    /// Takes whichever pages are now in the places of these `witnesses`, which are of one inode.
    async fn hold(&self, file: &File, witnesses: &[Rc<Witness>]) -> Option<Holding> {
        let pages = witnesses.iter().map(|it| it.bytes.clone()).collect();
        let inode = witnesses[0].inode;
        let only_user = file
            .pages()
            .last_reader
            .get()
            .filter(|_| file.any_inode(|it| it.id == inode && it.opens.get() == 1));
        let hold = async {
            let turn = self.turns_to_hold.clone().acquire_owned().await;
            // The call keeps its threads, and so its turn, even if it is given up.
            spawn(self.kernel.hold_pages(inode, pages, only_user).inspect(|_| drop(turn))).await
        };
        timeout(REACH_MAX, hold).await.ok().flatten()
    }

    /// Notes that a `READ` has arrived for new pages at `bytes`.
    pub fn replace_witnesses(&self, inode: &Inode, bytes: Range<u64>) {
        let mut current = inode.file.pages().witnesses.current.borrow_mut();
        for start in bytes.step_by(self.kernel.page_bytes() as usize) {
            current
                .remove(&(inode.id, start))
                .and_then(|it| it.upgrade())
                .inspect(|it| it.has_left.set(true));
        }
    }

    /// Notes that `data` has been written to `file`, so that nothing is lost if a dropped page gets it too.
    pub fn excuse_copy(&self, file: &File, offset: u64, data: &[u8]) {
        let (all, end) = (&file.pages().witnesses, offset + data.len() as u64);
        let shelves = all.shelves.borrow();
        let witnesses = shelves.iter().flat_map(|shelf| &shelf.witnesses).map(|(it, _)| it);
        let touched = witnesses.filter(|it| it.bytes.start < end && offset < it.bytes.end);
        for (page, last) in FxHashMap::from_iter(touched.map(|it| (it.bytes.start, it.number))) {
            let part = page.max(offset)..end.min(page + self.kernel.page_bytes());
            let bytes = data[(part.start - offset) as usize..(part.end - offset) as usize].to_vec();
            let excuse = Excuse { before: last + 1, start: (part.start - page) as usize, bytes };
            all.excuses.borrow_mut().entry(page).or_default().push(excuse);
        }
    }

    /// Whether a copy has been lost since this last said so. Unless it `is_thorough`, it gives a page that may be dirty
    /// until the next time to be written back, which spares a call.
    pub async fn has_lost_copy(&self, file: &File, is_thorough: bool) -> bool {
        let (all, began) = (&file.pages().witnesses, now());
        let mut seen = all.differing().await;
        // Some have been written back meanwhile.
        seen.retain(|(witness, page)| page.is_empty() || all.differs(witness, page));
        let mut suspects = Vec::from_iter(seen.into_iter().map(|(witness, _)| witness));
        suspects.retain(|it| it.has_differed.replace(true) || it.has_left.get() || is_thorough);
        let in_doubt = Vec::from_iter(suspects.iter().filter(|it| !it.has_left.get()).cloned());
        for some in in_doubt.chunk_by(|a, b| a.inode == b.inode).flat_map(|it| it.chunks(HELD_PAGES_MAX)) {
            self.find_out_which_have_left(file, some).await;
        }
        if is_thorough {
            pause_for(DIRTYING_MAX, self.await_write_backs(file, &in_doubt, began)).await;
        }
        let left = FxHashSet::from_iter(suspects.iter().filter(|it| it.has_left.get()).map(|it| it.number));
        if left.is_empty() {
            return false;
        }
        // Before Linux 6.16 a page can go before its last write-back has arrived.
        let mut is_lost = self.finish_write_backs(&file.inodes(), &WHOLE_FILE).await.is_err();
        for (witness, page) in all.differing().await.into_iter().filter(|(it, _)| left.contains(&it.number)) {
            witness.written.replace(page);
            is_lost = true;
        }
        is_lost
    }

    /// Waits until these have been written back, or have left. The block layer dirties a page again only after its read
    /// has returned (`bio_check_pages_dirty`), so a sync can miss it. One that stays clean has a copy still under way.
    async fn await_write_backs(&self, file: &File, witnesses: &[Rc<Witness>], since: Instant) {
        let awaited = || {
            let all = witnesses.iter().filter(|it| it.written_at.get() < since && !it.has_left.get());
            all.map(|it| it.bytes.clone()).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
        };
        while let Some(bytes) = awaited()
            && self.clean_pages(file, bytes).await
            && awaited().is_some()
        {
            sleep(PATIENCE / 10).await;
        }
    }

    /// A page that is present is the witness itself, unless its fill has said otherwise by then.
    async fn find_out_which_have_left(&self, file: &File, witnesses: &[Rc<Witness>]) {
        let lengths = self.hold(file, witnesses).await.map(|holding| holding.lengths);
        for (index, witness) in witnesses.iter().enumerate() {
            match &lengths {
                Some(lengths) if lengths[index] > 0 => continue,
                Some(_) => {}
                // What cannot be seen is made certain.
                None => self.drop_pages(file, witness.bytes.clone(), |it| it.id == witness.inode).await,
            }
            witness.has_left.set(true);
        }
    }
}
