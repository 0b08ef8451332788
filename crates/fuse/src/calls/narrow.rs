//! Listings for 32-bit programs.
//!
//! Unless such a program was built for large files, its C library fails `readdir` with `EOVERFLOW` at a position or an inode
//! number that takes more than 32 bits. Every position here does, so its descriptor numbers them as they come.

use std::cell::RefCell;

use rustc_hash::FxHashMap;
use rustix::io::Errno;

use crate::protocol::abi::Dirent;

/// A rewind forgets the positions once there are this many, as POSIX allows it to at any time.
const KEPT_MAX: usize = 1 << 16;

/// The positions that one descriptor has shown.
#[derive(Default)]
pub struct Narrow {
    by_number: RefCell<Vec<u64>>,
    numbers: RefCell<FxHashMap<u64, u64>>,
}

impl Narrow {
    /// The position that has this `number`. It fails for one that an earlier node has given out.
    pub fn position(&self, number: u64) -> Result<u64, Errno> {
        let Some(index) = number.checked_sub(1) else {
            if self.by_number.borrow().len() > KEPT_MAX {
                drop((self.by_number.take(), self.numbers.take()));
            }
            return Ok(0);
        };
        self.by_number.borrow().get(index as usize).copied().ok_or(Errno::STALE)
    }

    /// A large inode number is folded, as a 32-bit kernel would fold it (`fuse_squash_ino`). Zero would hide the name.
    pub fn fit(&self, dirent: Dirent) -> Dirent {
        let mut by_number = self.by_number.borrow_mut();
        let next_offset = *self.numbers.borrow_mut().entry(dirent.next_offset).or_insert_with(|| {
            by_number.push(dirent.next_offset);
            by_number.len() as u64
        });
        Dirent { ino: ((dirent.ino ^ dirent.ino >> 32) as u32).max(1).into(), next_offset, ..dirent }
    }
}
