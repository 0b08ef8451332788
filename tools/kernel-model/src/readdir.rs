//! Listings, and the kernel's cache of them (`fs/fuse/readdir.c`).
//!
//! A listing in the cache is used if the directory's time of modification, and the count of the changes that this
//! kernel made to it, are what they were when the listing was begun. It is taken to fit in one page.

use rustix::io::Errno;
use zerocopy::{FromBytes, IntoBytes};

use crate::inode::{Inode, stale};
use crate::open::File;
use crate::process::Process;
use crate::read::{note_accessed, transfer};
use crate::wire::{Dirent, Opcode, fopen, init};
use crate::{PAGE, Result};

/// A name in a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The name.
    pub name: String,
    /// Its inode number.
    pub ino: u64,
    /// Where the listing goes on after it.
    next: u64,
}

/// `fuse_inode.rdc`.
#[derive(Default)]
pub struct Listing {
    entries: Vec<Entry>,
    is_complete: bool,
    begun_at: Stamp,
}

/// The time of modification, the count of changes and the epoch.
type Stamp = ((i64, u32), u64, u64);

impl Listing {
    fn end(&self) -> u64 {
        self.entries.last().map_or(0, |entry| entry.next)
    }
}

impl Process {
    /// Calls `getdents` from the start of a directory until that returns nothing.
    pub async fn list(&self, directory: &File) -> Result<Vec<Entry>> {
        let mut entries: Vec<Entry> = Vec::new();
        loop {
            self.kernel.preempt().await;
            let more = self.getdents(directory, entries.last().map_or(0, |entry| entry.next)).await?;
            if more.is_empty() {
                return Ok(entries);
            }
            entries.extend(more);
        }
    }

    /// `iterate_dir` and `fuse_readdir`.
    async fn getdents(&self, file: &File, position: u64) -> Result<Vec<Entry>> {
        let inode = &file.0.inode;
        let _shared = inode.lock.read().await;
        if inode.is_dead.get() {
            return Err(Errno::NOENT);
        }
        if file.has(fopen::CACHE_DIR) {
            if position == 0 && self.kernel.has(init::AUTO_INVAL_DATA) {
                self.update_attributes(file, stale::MTIME).await?;
            }
            if let Some(entries) = self.list_from_cache(inode, position) {
                return Ok(entries);
            }
        }
        let head = transfer(file, position..position.saturating_add(PAGE));
        let reply = self.send(Opcode::Readdir, inode.nodeid, &[head.as_bytes()]).await;
        note_accessed(inode);
        let entries = parse(&reply?);
        if file.has(fopen::CACHE_DIR) {
            add_to_cache(inode, position, &entries);
        }
        Ok(entries)
    }

    /// `fuse_readdir_cached`.
    fn list_from_cache(&self, inode: &Inode, position: u64) -> Option<Vec<Entry>> {
        let mut listing = inode.listing.borrow_mut();
        let stamp = (inode.attr().modified(), inode.changes.get(), self.kernel.dcache.epoch.get());
        let is_at_end = position == listing.end();
        let has_lost_page = inode.pages.get(0).is_none() && !is_at_end;
        if listing.is_complete && ((position == 0 && listing.begun_at != stamp) || has_lost_page) {
            *listing = Listing::default();
        }
        if !listing.is_complete {
            if position == 0 && listing.entries.is_empty() {
                listing.begun_at = stamp;
            }
            return None;
        }
        let skipped = match position {
            0 => 0,
            _ => 1 + listing.entries.iter().position(|entry| entry.next == position)?,
        };
        Some(listing.entries[skipped..].to_vec())
    }
}

/// `fuse_add_dirent_to_cache` and `fuse_readdir_cache_end`. An entry is added only where the cache ends.
fn add_to_cache(inode: &Inode, mut position: u64, entries: &[Entry]) {
    let mut listing = inode.listing.borrow_mut();
    if entries.is_empty() && listing.end() == position {
        listing.is_complete = true;
    }
    for entry in entries {
        if !listing.is_complete && listing.end() == position {
            if listing.entries.is_empty() {
                inode.pages.add(0);
            }
            listing.entries.extend(inode.pages.get(0).map(|_| entry.clone()));
        }
        position = entry.next;
    }
}

fn parse(mut reply: &[u8]) -> Vec<Entry> {
    let mut entries = Vec::new();
    while let Ok((dirent, rest)) = Dirent::read_from_prefix(reply) {
        let name = String::from_utf8_lossy(&rest[..dirent.namelen as usize]).into_owned();
        entries.push(Entry { name, ino: dirent.ino, next: dirent.off });
        reply = &rest[(dirent.namelen as usize).next_multiple_of(8)..];
    }
    entries
}
