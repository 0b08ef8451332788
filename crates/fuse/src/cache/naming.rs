//! The names under which the kernel knows one file.
//!
//! The kernel draws conclusions of its own when it has one inode under two names: that a rename from one to
//! the other has nothing to do, and that removing one leaves a link fewer than it last heard of. Another
//! node can make both false. This record says when a lookup has to guard against that (`calls/moved.rs`).

use bytes::Bytes;

use crate::kernel::abi::Inode;

/// A name in a directory.
#[derive(Clone, PartialEq, Eq)]
pub struct Named {
    pub parent: Inode,
    pub name: Bytes,
    /// For a directory: how often its parent's entries had been shuffled. After a shuffle no name is the same.
    pub shuffles: u32,
}

#[derive(Default)]
pub struct Naming {
    latest: Option<Named>,
    /// Whether the kernel may have it under another name too. For a file, nothing says when those have gone.
    has_others: bool,
    /// The only name that it had until then, unless this node has removed that one.
    original: Option<Box<Named>>,
}

impl Naming {
    /// The name that the kernel was last told.
    pub fn latest(&self) -> Option<&Named> {
        self.latest.as_ref()
    }

    pub fn has_others(&self) -> bool {
        self.has_others
    }

    /// Whether the kernel may have an entry for it, cached or in use, other than `named`.
    pub fn has_other_than(&self, named: &Named) -> bool {
        self.has_others || self.latest.as_ref().is_some_and(|latest| latest != named)
    }

    /// The one name, if any, through which the kernel may link to this inode and count its links down.
    pub fn original(&self) -> Option<&Named> {
        if self.has_others { self.original.as_deref() } else { self.latest() }
    }

    /// Whether `named` is any other name than the original.
    pub fn is_alias(&self, named: &Named) -> bool {
        self.has_other_than(named) && self.original() != Some(named)
    }

    /// The kernel is being told of `named`.
    pub fn told(&mut self, named: Named) {
        if !self.has_others && self.has_other_than(&named) {
            (self.has_others, self.original) = (true, self.latest.take().map(Box::new));
        }
        self.latest = Some(named);
    }

    /// This node has removed `named`, so the kernel may have counted the links down too far.
    pub fn removed(&mut self, named: &Named) {
        if !self.is_alias(named) {
            (self.has_others, self.original) = (true, None);
        }
    }

    /// This node has renamed it, and the kernel moves the entry.
    pub fn renamed(&mut self, from: &Named, to: &Named) {
        for named in [self.latest.as_mut(), self.original.as_deref_mut()].into_iter().flatten() {
            if named == from {
                named.clone_from(to);
            }
        }
    }

    /// A directory has only one entry, and the kernel has been seen to move it to `named`.
    pub fn settled_at(&mut self, named: &Named) {
        self.has_others = self.latest() != Some(named);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn named(name: &'static str) -> Named {
        Named { parent: Inode::ROOT, name: name.into(), shuffles: 0 }
    }

    #[test]
    fn only_the_first_name_is_the_original_wherever_it_moves_until_it_is_removed() {
        let mut naming = Naming::default();
        assert!(!naming.is_alias(&named("a")));
        naming.told(named("a"));
        naming.told(named("b"));
        assert!(!naming.is_alias(&named("a")) && naming.is_alias(&named("b")));
        naming.renamed(&named("a"), &named("c"));
        naming.removed(&named("b"));
        assert!(!naming.is_alias(&named("c")) && naming.is_alias(&named("a")));
        naming.removed(&named("c"));
        naming.told(named("c"));
        assert!(naming.is_alias(&named("c")));
    }
}
