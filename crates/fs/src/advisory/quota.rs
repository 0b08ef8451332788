//! How many locked ranges each user has on this node. They are the node's memory, so they are limited, and
//! by user, so that nobody can use up another's.

use rustc_hash::FxHashMap;

use crate::{Error, Result};

/// About 16 MiB of memory.
pub const LOCKS_PER_USER_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Quota(FxHashMap<u32, usize>);

impl Quota {
    /// Fails unless `uid` may have another range.
    pub fn check(&self, uid: u32) -> Result<()> {
        match self.0.get(&uid) {
            Some(LOCKS_PER_USER_MAX..) => Err(Error::TooManyLocks),
            _ => Ok(()),
        }
    }

    pub fn charge(&mut self, uid: u32) {
        *self.0.entry(uid).or_default() += 1;
    }

    pub fn refund(&mut self, uid: u32) {
        let count = self.0.get_mut(&uid).expect("the range was charged");
        *count -= 1;
        if *count == 0 {
            self.0.remove(&uid);
        }
    }
}
