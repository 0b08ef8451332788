//! Letting an NFS server finish a listing while other nodes take names away. Only on a mount that is exported.
//!
//! For one request of its client, Ganesha opens the directory by its handle, reads some names, looks each of them up, and closes
//! the directory. If a name has gone meanwhile it fails the whole listing. So until it reads on or closes, **that one thread
//! still finds the names that it has just been shown.** Each was there during the client's request. The reply is that of a
//! lookup which came just before the change: it has no timeout, so no other thread can use the dentry.
//!
//! A successor knows neither the thread nor the names. Until such a listing is closed, it tells Ganesha to try again where a
//! name is absent, and the client then repeats its request.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use allmend_env::Instant;
use allmend_format::FileId;
use allmend_fs::{Attr, Entry};

use rustix::io::Errno;

use crate::calls::Adapter;

/// Stands for the thread of a listing that has begun under an earlier process.
const UNKNOWN: u32 = u32::MAX;

/// The directories that are open by their handles, each with its thread. That opens those within to see their attributes.
#[derive(Default)]
pub struct ServedListings(RefCell<Vec<(u32, Weak<ServedListing>)>>);

/// It lasts as long as its descriptor.
pub struct ServedListing {
    dir: FileId,
    /// What the last reply has shown.
    pub names: RefCell<Vec<(Vec<u8>, FileId)>>,
}

impl ServedListings {
    fn begin(&self, dir: FileId, thread: u32) -> Rc<ServedListing> {
        let (listing, mut all) =
            (Rc::new(ServedListing { dir, names: RefCell::default() }), self.0.borrow_mut());
        all.retain(|(_, listing)| listing.strong_count() > 0);
        all.push((thread, Rc::downgrade(&listing)));
        listing
    }

    pub fn inherit(&self, dir: FileId) -> Rc<ServedListing> {
        self.begin(dir, UNKNOWN)
    }

    /// The file that `thread` has just been shown, in a directory and under a name that are `wanted`.
    fn find(&self, thread: u32, wanted: impl Fn(FileId, &[u8], FileId) -> bool) -> Option<FileId> {
        self.of(thread).iter().find_map(|listing| {
            let names = listing.names.borrow();
            names.iter().find(|(name, file)| wanted(listing.dir, name, *file)).map(|(_, file)| *file)
        })
    }

    /// Notes that `thread` has found `file` under a name, which may have been another file's when it was shown.
    pub fn note_found(&self, thread: u32, (dir, name): (FileId, &[u8]), file: FileId) {
        for listing in self.of(thread).iter().filter(|listing| listing.dir == dir) {
            listing
                .names
                .borrow_mut()
                .iter_mut()
                .filter(|(shown, _)| shown == name)
                .for_each(|it| it.1 = file);
        }
    }

    fn of(&self, thread: u32) -> Vec<Rc<ServedListing>> {
        self.0
            .borrow()
            .iter()
            .filter(|(opener, _)| *opener == thread)
            .flat_map(|(_, it)| it.upgrade())
            .collect()
    }

    pub fn has_shown(&self, thread: u32, file: FileId) -> bool {
        self.find(thread, |_, _, shown| shown == file).is_some()
    }
}

impl Adapter {
    /// For an `OPENDIR` of `thread`. `None` unless that is a server's.
    pub(in crate::calls) async fn begin_served_listing(
        &self,
        dir: FileId,
        thread: u32,
    ) -> Option<Rc<ServedListing>> {
        if !self.is_exported() || !self.cache.kernel.is_opening_handle(thread).await {
            return None;
        }
        Some(self.served_listings.begin(dir, thread))
    }

    /// What to tell `thread` of a name that is not in `dir`, and that it is not known to have been shown.
    pub(in crate::calls) fn absence_in(&self, dir: FileId, thread: u32) -> Errno {
        let may_be_shown =
            self.served_listings.of(UNKNOWN).iter().any(|it| it.dir == dir) && self.is_ganesha(thread);
        // After `EAGAIN` Ganesha would repeat this lookup itself, for ever.
        if may_be_shown { Errno::BUSY } else { Errno::NOENT }
    }

    /// What `name` was in `dir`, where it is no longer, if `thread` is serving a listing that has shown it.
    pub(in crate::calls) async fn as_listed(&self, dir: FileId, name: &[u8], thread: u32) -> Option<Entry> {
        let file = self.served_listings.find(thread, |listed, shown, _| (listed, shown) == (dir, name))?;
        self.former_entry(file).await
    }

    /// What a lookup would have found just before `file` lost its name.
    async fn former_entry(&self, file: FileId) -> Option<Entry> {
        let attr = match self.fs.getattr(file).await {
            Ok(attr) => attr,
            Err(_) => self.fs.last_attr(file).await?,
        };
        let valid_until = Instant::ZERO;
        Some(Entry { file, kind: attr.kind, attr: Some(Attr { valid_until, ..attr }), valid_until })
    }
}
