//! Noticing bytes that the kernel has copied into a page after that page had left its file.
//!
//! A read into a shared mapping pins its pages and fills them later. A drop ignores pins, and no request tells of one. But
//! to pin a page makes it dirty, so it is written back before anybody can drop it. Before it answers that write-back, the
//! node takes a reference to the page itself, a *witness*, and keeps a copy of what was written.
//!
//! **A witness that has left its file, and differs from its last write-back, has taken bytes that the file will never get.**
//! No plain store can cause that: it makes its page dirty, and cannot reach one that has been dropped.
//!
//! Nothing says when a pin has ended. So witnesses stay until the file's last mapper has gone, or until later ones need the room.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::timeout;
use rustc_hash::FxHashMap;
use tokio::sync::Mutex;

use super::Cache;
use super::inodes::{File, Inode};
use super::pages::WHOLE_FILE;
use crate::kernel::{HELD_PAGES_MAX, HeldPages, Holding};
use crate::protocol::abi::NodeId;

/// For all files: 32 MiB of small pages, which is half of what a user may have in pipes (`fs.pipe-user-pages-soft`).
const SHELVES_MAX: usize = 8192 / HELD_PAGES_MAX;

/// How long the node tries to get at some pages. An ordinary user's way to them leads through the lock of the root
/// directory, which a call may hold that waits for their write-back.
const REACH_MAX: Duration = Duration::from_secs(3);

/// After so many write-backs of one page each, in order, a drop is taken to be under way.
const SINGLES_MAX: u32 = 4;

/// Those of one file.
#[derive(Default)]
pub struct Witnesses {
    /// Oldest first.
    shelves: RefCell<VecDeque<Shelf>>,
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
}

struct Shelf {
    pages: Box<dyn HeldPages>,
    /// In the order of `pages`, each with the number of its bytes there.
    witnesses: Vec<(Rc<Witness>, usize)>,
}

struct Witness {
    number: u64,
    inode: NodeId,
    bytes: Range<u64>,
    /// As last written back, less what the kernel may have cleared.
    written: RefCell<Vec<u8>>,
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
        self.shelves.borrow().is_empty()
    }

    pub fn any_differs(&self) -> bool {
        !self.differing().is_empty()
    }

    /// For a file that nobody can store to any more.
    pub(super) fn dismiss(&self) {
        self.shelves.take();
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

    /// Those that differ from their last write-back, with what they hold. One that cannot be read counts among them.
    fn differing(&self) -> Vec<(Rc<Witness>, Vec<u8>)> {
        let mut found = Vec::new();
        for shelf in self.shelves.borrow().iter() {
            let contents = shelf.pages.contents().unwrap_or_default();
            let mut rest = &contents[..];
            for (witness, length) in &shelf.witnesses {
                let (page, mut written) = (rest.split_off(..*length), witness.written.borrow_mut());
                written.truncate(*length);
                match page.map(|page| &page[..written.len()]) {
                    Some(page) if page == *written => {}
                    Some(page) if self.is_excused(witness, &written, page) => written.copy_from_slice(page),
                    page => found.push((witness.clone(), page.unwrap_or_default().to_vec())),
                }
            }
        }
        found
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
        match shelves.back_mut().filter(|last| last.witnesses.len() + witnesses.len() <= HELD_PAGES_MAX) {
            _ if witnesses.is_empty() => {}
            Some(last) => {
                last.pages.append(pages);
                last.witnesses.extend(witnesses);
            }
            None => shelves.push_back(Shelf { pages, witnesses }),
        }
    }

    fn forget_oldest(&self) {
        let Some(Shelf { witnesses, .. }) = self.shelves.borrow_mut().pop_front() else { return };
        let (mut current, mut excuses) = (self.current.borrow_mut(), self.excuses.borrow_mut());
        for (witness, _) in witnesses {
            let place @ (_, offset) = (witness.inode, witness.bytes.start);
            if current.get(&place).is_some_and(|it| it.as_ptr() == Rc::as_ptr(&witness)) {
                current.remove(&place);
            }
            if let Some(mut left) = excuses.remove(&offset) {
                left.retain(|it| it.before > witness.number + 1);
                excuses.extend((!left.is_empty()).then_some((offset, left)));
            }
        }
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
                Some(same) if bytes.end <= same.bytes.end => _ = same.written.replace(written),
                shorter => {
                    // The file has grown within this page, so another witness takes over.
                    shorter.inspect(|it| it.written.borrow_mut().clear());
                    let (number, written) = (all.made.replace(all.made.get() + 1), written.into());
                    let (has_left, has_differed) = Default::default();
                    let new =
                        Rc::new(Witness { number, inode: inode.id, bytes, written, has_left, has_differed });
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
        if singles == SINGLES_MAX {
            // A drop sends each page only when the last is answered. This has the rest sent together, and runs on by itself.
            drop(self.kernel.send_dirty_pages_of(inode, bytes.end..u64::MAX, false));
        }
        match self.hold(&taken).await {
            Some(holding) if file.is_mapped() => {
                all.shelve(taken, holding);
                self.make_room_beside(file);
            }
            // The write-backs must go on. Their pages have no witness until they are written back again.
            _ => all.wanted.borrow_mut().clear(),
        }
    }

    /// Takes whichever pages are now in the places of these `witnesses`, which are of one inode.
    async fn hold(&self, witnesses: &[Rc<Witness>]) -> Option<Holding> {
        let pages = witnesses.iter().map(|it| it.bytes.clone()).collect();
        timeout(REACH_MAX, self.kernel.hold_pages(witnesses[0].inode, pages)).await.ok().flatten()
    }

    /// The file with the most witnesses makes way, so that a large one takes none from the others.
    fn make_room_beside(&self, file: &Rc<File>) {
        let shelves = |file: &Rc<File>| file.pages().witnesses.shelves.borrow().len();
        let mut files = Vec::from_iter(self.witnessed.borrow().iter().filter_map(Weak::upgrade));
        files.retain(|other| shelves(other) > 0 && !Rc::ptr_eq(other, file));
        files.insert(0, file.clone());
        if files.iter().map(shelves).sum::<usize>() > SHELVES_MAX {
            files.iter().max_by_key(|it| shelves(it)).inspect(|it| it.pages().witnesses.forget_oldest());
        }
        self.witnessed.replace(files.iter().map(Rc::downgrade).collect());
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
        let all = &file.pages().witnesses;
        let mut suspects = Vec::from_iter(all.differing().into_iter().map(|(witness, _)| witness));
        suspects.retain(|it| it.has_differed.replace(true) || it.has_left.get() || is_thorough);
        let in_doubt = Vec::from_iter(suspects.iter().filter(|it| !it.has_left.get()).cloned());
        for some in in_doubt.chunk_by(|a, b| a.inode == b.inode).flat_map(|it| it.chunks(HELD_PAGES_MAX)) {
            self.find_out_which_have_left(file, some).await;
        }
        if !suspects.iter().any(|it| it.has_left.get()) {
            return false;
        }
        // Before Linux 6.16 a page can go before its last write-back has arrived.
        let mut is_lost = self.finish_write_backs(&file.inodes(), &WHOLE_FILE).await.is_err();
        for (witness, page) in all.differing().into_iter().filter(|(it, _)| it.has_left.get()) {
            witness.written.replace(page);
            is_lost = true;
        }
        is_lost
    }

    /// A page that is present is the witness itself, unless its fill has said otherwise by then.
    async fn find_out_which_have_left(&self, file: &File, witnesses: &[Rc<Witness>]) {
        let lengths = self.hold(witnesses).await.map(|holding| holding.lengths);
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
