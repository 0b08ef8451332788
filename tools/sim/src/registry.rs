//! Which file of the model each id on the volume is. One is never two of the other.

use std::cell::RefCell;

use allmend_fs::{Attr, FileId, FileKind, NewFile};
use rustc_hash::FxHashMap;

use crate::model::names::Alias;
use crate::model::{Ident, Kind, file};

/// A file that a node has come across.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Known {
    pub id: FileId,
    pub ident: Ident,
    /// Where its names are. Nowhere, for a common directory.
    pub plot: Option<usize>,
}

struct Made {
    kind: Kind,
    plot: Option<usize>,
    /// Once it has been seen.
    id: Option<FileId>,
}

#[derive(Default)]
pub struct Registry {
    /// By serial: every file that anyone has tried to make.
    made: RefCell<Vec<Made>>,
    aliases: RefCell<FxHashMap<FileId, Alias>>,
}

impl Registry {
    pub fn new_ident(&self, kind: Kind, plot: Option<usize>) -> Ident {
        let mut made = self.made.borrow_mut();
        made.push(Made { kind, plot, id: None });
        Ident { serial: made.len() as u32 - 1, kind }
    }

    pub fn regular_files(&self, plot: usize) -> Vec<Ident> {
        let made = self.made.borrow();
        let found =
            (0..).zip(&*made).filter(|(_, made)| (made.kind, made.plot) == (Kind::Regular, Some(plot)));
        found.map(|(serial, _)| Ident { serial, kind: Kind::Regular }).collect()
    }

    pub fn alias(&self, id: FileId) -> Alias {
        self.aliases.borrow_mut().entry(id).or_default().clone()
    }

    pub fn recognise(&self, attr: &Attr) -> Known {
        let mut made = self.made.borrow_mut();
        let Some(Made { kind, plot, id }) = made.get_mut(attr.uid as usize) else {
            panic!("nobody made {attr:?}")
        };
        let ident = Ident { serial: attr.uid, kind: *kind };
        assert_eq!(attr.kind, kind.real(), "{ident:?} has changed its kind");
        assert_eq!(*id.get_or_insert(attr.file), attr.file, "one call made {ident:?} twice");
        assert_eq!(*self.alias(attr.file).0.get_or_init(|| ident), ident, "two files have one id");
        Known { id: attr.file, ident, plot: *plot }
    }
}

/// How to make `ident`.
pub fn recipe(ident: Ident) -> NewFile<'static> {
    let kind = ident.kind.real();
    let target = if kind == FileKind::Symlink { link_target(ident) } else { b"" };
    NewFile { uid: ident.serial, target, ..NewFile::of(kind, file::PERMISSIONS) }
}

/// Some fit in the inode, and some need tree nodes.
pub fn link_target(ident: Ident) -> &'static [u8] {
    let serial = u64::from(ident.serial);
    crate::model::contents::Noise { from: serial, length: 1 + serial * 997 % 4095 }.bytes()
}
