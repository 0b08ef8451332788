//! Listings for 32-bit programs.
//!
//! Unless such a program was built for large files, its C library fails `readdir` with `EOVERFLOW` at a position or an inode
//! number that takes more than 32 bits. Every position here does, so its descriptor numbers them as they come.
//!
//! Once one user's descriptors have too many positions, each keeps only those of its last reply. His listings go on, and only a
//! seek to an older position fails.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use rustc_hash::FxHashMap;
use rustix::io::Errno;

use crate::protocol::abi::Dirent;

/// A rewind forgets the positions once there are this many, as POSIX allows it to at any time.
const KEPT_MAX: u64 = 1 << 16;

/// For all descriptors of one user. A position takes up to 55 bytes.
const KEPT_FOR_A_USER_MAX: usize = 1 << 19;

/// How many positions each user's descriptors have.
#[derive(Default)]
pub struct NarrowUsers(RefCell<FxHashMap<u32, Weak<Cell<usize>>>>);

/// The positions that one descriptor has shown.
pub struct Narrow {
    /// So many numbers come before the first in `by_number`.
    forgotten: Cell<u64>,
    by_number: RefCell<Vec<u64>>,
    numbers: RefCell<FxHashMap<u64, u64>>,
    kept_for_user: Rc<Cell<usize>>,
}

impl NarrowUsers {
    pub fn begin_listing(&self, user: u32) -> Box<Narrow> {
        let mut users = self.0.borrow_mut();
        users.retain(|_, count| count.strong_count() > 0);
        let kept_for_user = users.get(&user).and_then(Weak::upgrade).unwrap_or_default();
        users.insert(user, Rc::downgrade(&kept_for_user));
        let (forgotten, by_number, numbers) = Default::default();
        Box::new(Narrow { forgotten, by_number, numbers, kept_for_user })
    }
}

impl Narrow {
    /// The position that has this `number`. It fails for one that is forgotten, or that an earlier node has given out.
    pub fn position(&self, number: u64) -> Result<u64, Errno> {
        let Some(earlier) = number.checked_sub(1) else {
            if self.last_number() > KEPT_MAX {
                self.start_after(0);
            }
            return Ok(0);
        };
        let index = earlier.checked_sub(self.forgotten.get()).ok_or(Errno::STALE)?;
        let position = self.by_number.borrow().get(index as usize).copied().ok_or(Errno::STALE)?;
        if self.kept_for_user.get() > KEPT_FOR_A_USER_MAX {
            // No number that has been given out may come to mean another position.
            let later = self.by_number.borrow()[index as usize..].to_vec();
            self.start_after(earlier);
            later.into_iter().for_each(|position| _ = self.number(position));
        }
        Ok(position)
    }

    /// A large inode number is folded, as a 32-bit kernel would fold it (`fuse_squash_ino`). Zero would hide the name.
    pub fn fit(&self, dirent: Dirent) -> Dirent {
        let next_offset = self.number(dirent.next_offset);
        Dirent { ino: ((dirent.ino ^ dirent.ino >> 32) as u32).max(1).into(), next_offset, ..dirent }
    }

    fn number(&self, position: u64) -> u64 {
        *self.numbers.borrow_mut().entry(position).or_insert_with(|| {
            self.by_number.borrow_mut().push(position);
            self.kept_for_user.update(|count| count + 1);
            self.last_number()
        })
    }

    fn last_number(&self) -> u64 {
        self.forgotten.get() + self.by_number.borrow().len() as u64
    }

    /// Forgets every position.
    fn start_after(&self, number: u64) {
        self.kept_for_user.update(|count| count - self.by_number.take().len());
        self.numbers.take();
        self.forgotten.set(number);
    }
}

impl Drop for Narrow {
    fn drop(&mut self) {
        self.start_after(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lists 30,000 names, of which the kernel takes only a part of each reply.
    fn list(users: &NarrowUsers, user: u32) -> Box<Narrow> {
        let (listing, mut number) = (users.begin_listing(user), 0);
        for start in (0..30_000).step_by(100) {
            assert_eq!(listing.position(number), Ok(start << 32));
            let shown = Vec::from_iter((1..=120).map(|index| listing.number((start + index) << 32)));
            number = shown[99];
        }
        listing
    }

    #[test]
    fn a_user_with_many_listings_takes_little_memory_and_keeps_no_other_from_seeking() {
        let users = NarrowUsers::default();
        let his = Vec::from_iter((0..40).map(|_| list(&users, 1000)));
        let kept: usize = his.iter().map(|it| it.by_number.borrow().len()).sum();
        assert!(kept < KEPT_FOR_A_USER_MAX + 40 * 200, "{kept}");
        assert_eq!(his[39].position(7), Err(Errno::STALE));
        assert_eq!(list(&users, 1001).position(7), Ok(7 << 32));
        drop(his);
        assert_eq!(list(&users, 1000).position(7), Ok(7 << 32));
    }
}
