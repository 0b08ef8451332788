//! What a caller may do, asked while the file is locked.
//!
//! The kernel makes these checks too, but against what it looked up a moment before. Since then another node
//! may have given the file to another owner, or the name to another file.

use crate::inode::Shared;
use crate::{Error, Result};

/// The rights of one caller, for one call.
pub trait Rights {
    /// Whether it may do this to a file of `owner`.
    fn over(&self, owner: u32) -> bool;

    /// Whether it counts as a member of `group`.
    fn in_group(&self, _group: u32) -> bool {
        true
    }
}

/// The rights of a caller that needs no checking.
pub struct AllRights;

impl Rights for AllRights {
    fn over(&self, _: u32) -> bool {
        true
    }
}

impl<F: Fn(u32) -> bool> Rights for F {
    fn over(&self, owner: u32) -> bool {
        self(owner)
    }
}

impl Shared {
    pub(crate) fn expect_rights(&self, rights: &dyn Rights) -> Result<()> {
        if rights.over(self.fields().uid.get()) { Ok(()) } else { Err(Error::NotPermitted) }
    }
}
