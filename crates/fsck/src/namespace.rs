//! The names, held against the inodes: links, parents, loops and what nothing leads to.
//!
//! Of all names of directories, a forest is kept. A name is refused if its directory has one already
//! or if it would close a loop, and names that agree with the directory's own idea of its parent are
//! tried first. Every tree of that forest but the root's is lost.

use std::collections::BTreeMap;

use allmend_format::Damage;
use allmend_format::inode::FileKind;

use crate::Problem;
use crate::census::{Census, FileNumber, Name, hash_in};
use crate::finding::Mention;
use crate::volume::Fault;

/// What the names say that each file should be.
pub(crate) struct Namespace {
    /// How many links each file should have.
    links: Vec<u32>,
    /// For each file, some directory that names it. For a directory, the one that is accepted as its
    /// parent.
    holders: Vec<Option<FileNumber>>,
    /// The files without a name that are not meant to be deleted.
    pub lost: Vec<FileNumber>,
}

impl Namespace {
    /// Judges all names and link counts of a finished census, and notes in it what is wrong.
    pub fn judge(census: &mut Census) -> Self {
        let mut namespace =
            Self { links: vec![0; census.len()], holders: vec![None; census.len()], lost: Vec::new() };
        if let Some(&fault) = census.missing.get(&FileNumber::ROOT) {
            census.blame(FileNumber::ROOT, Problem::BadBlock, format_args!("the root directory: {fault}"));
        }
        for (directory, subdirectories) in &census.sifted_subdirectories {
            namespace.links[directory.index()] = subdirectories.saturating_add(2);
        }
        resolve_prepared_links(census);
        let mut of_directories = Vec::new();
        for name in std::mem::take(&mut census.names) {
            match check_name(census, name) {
                Some(FileKind::Directory) => of_directories.push(name),
                Some(_) => {
                    namespace.holders[name.file.index()] = Some(name.directory);
                    namespace.add_links(name.file, 1);
                }
                None if name.file != FileNumber::ROOT => {
                    namespace.holders[name.file.index()] = Some(name.directory);
                }
                None => {}
            }
            // A directory with entries is not waiting to be deleted, whatever it says.
            namespace.links[name.directory.index()] = namespace.links[name.directory.index()].max(2);
        }
        namespace.grow_forest(census, of_directories);
        for number in (0..census.len() as u32).map(FileNumber) {
            namespace.check_file(census, number);
        }
        namespace
    }

    /// How many links `file` should have.
    pub fn links(&self, file: FileNumber) -> u32 {
        self.links[file.index()]
    }

    /// A directory that names `file`.
    pub fn holder(&self, file: FileNumber) -> Option<FileNumber> {
        self.holders[file.index()]
    }

    /// `file`, the directory that holds it, and so on upwards.
    pub fn ancestry(&self, file: FileNumber) -> impl Iterator<Item = FileNumber> {
        std::iter::successors(Some(file), |file| self.holder(*file))
    }

    fn add_links(&mut self, file: FileNumber, links: u32) {
        self.links[file.index()] = self.links[file.index()].saturating_add(links);
    }

    /// Accepts or refuses each of `names`, which are the names of directories.
    fn grow_forest(&mut self, census: &mut Census, mut names: Vec<Name>) {
        names.sort_by_key(|name| census.parents[&name.file] != census[name.directory].id);
        let mut tops = Tops((0..census.len() as u32).collect());
        for Name { directory, file, .. } in names {
            let unnamed = file != FileNumber::ROOT && self.holder(file).is_none();
            let child = census[file].id;
            if unnamed && tops.hang(file, directory) {
                self.holders[file.index()] = Some(directory);
                self.add_links(directory, 1);
            } else if self.ancestry(directory).any(|above| above == file) {
                let detail = format_args!("it names directory {child}, within which it lies");
                census.blame(directory, Problem::DirectoryLoop, detail);
            } else {
                let detail = format_args!("it gives directory {child} a second name");
                census.blame(directory, Problem::DirectoryNamedTwice, detail);
            }
        }
    }

    /// Holds one file's link count, parent and listing against what the names say.
    fn check_file(&mut self, census: &mut Census, number: FileNumber) {
        let file = &census[number];
        let (Some(kind), links, trimming, listed) = (file.kind, file.links, file.trimming, file.listed)
        else {
            return;
        };
        let holder = if number == FileNumber::ROOT { Some(number) } else { self.holder(number) };
        let Some(holder) = holder else {
            if census.is_quota_file(number) {
                return;
            }
            if links > 0 || self.links(number) > 0 {
                census.findings.note(Problem::Unreachable, census[number].id, "no directory names it");
                self.lost.push(number);
            } else if !listed && !census[number].is_held_by_trash() && !census.history.holds(number) {
                let detail = "it is unlinked, and no ledger lists it for deletion";
                census.findings.note(Problem::UnlistedOrphan, census[number].id, detail);
            }
            return;
        };
        if kind == FileKind::Directory {
            self.links[number.index()] = self.links(number).max(2);
            let (parent, holder) = (census.parents[&number], census[holder].id);
            if parent != holder {
                census.blame(number, Problem::Parent, format_args!("it is in {holder:?}, not in {parent:?}"));
            }
        }
        let proper = self.links(number);
        if links != proper {
            census.blame(
                number,
                Problem::LinkCount,
                format_args!("it counts {links} links and has {proper}"),
            );
        }
        if trimming && !listed {
            let detail = "it is being trimmed, and no ledger lists it";
            census.findings.note(Problem::UnlistedOrphan, census[number].id, detail);
        }
    }
}

/// The kind of the file that `name` leads to, if it leads to one.
fn check_name(census: &mut Census, name: Name) -> Option<FileKind> {
    let (id, kind, stated) = (census[name.file].id, census[name.file].kind, name.kind);
    let directory = census[name.directory].id;
    let mention = Mention::Name { directory, file: id };
    match (kind, census.missing.get(&name.file).copied()) {
        (Some(kind), _) if kind == stated => {}
        (Some(kind), _) => {
            let detail = format_args!("it names inode {id} as {stated:?}, which is {kind:?}");
            census.blame(name.directory, Problem::NameKind, detail);
        }
        (None, None | Some(Fault::Damaged(Damage::Misplaced))) => {
            let detail = format_args!("it names inode {id:?}, which does not exist");
            census.flawed.insert(name.directory);
            census.findings.note_mentioning(Problem::DanglingName, directory.into(), detail, mention);
        }
        (None, Some(fault)) => {
            census.flawed.insert(name.directory);
            let detail = format_args!("{fault}; directory {directory} names it");
            census.findings.note_mentioning(Problem::BadBlock, id.into(), detail, mention);
        }
    }
    kind
}

/// For each directory, one that lies above it or itself: a union-find over the forest.
struct Tops(Vec<u32>);

impl Tops {
    /// Hangs the tree whose top is `top` below `directory`, unless that is part of it.
    fn hang(&mut self, top: FileNumber, directory: FileNumber) -> bool {
        let mut at = directory.index();
        while self.0[at] as usize != at {
            self.0[at] = self.0[self.0[at] as usize];
            at = self.0[at] as usize;
        }
        self.0[top.index()] = at as u32;
        at != top.index()
    }
}

/// A file's links count its prepared link. Takes that link off where the name does not exist, as the
/// next mount to touch the file would.
fn resolve_prepared_links(census: &mut Census) {
    let mut prepared: BTreeMap<_, _> = std::mem::take(&mut census.prepared).into_iter().collect();
    for number in prepared.keys().copied() {
        if !census[number].listed {
            let detail = "it has a prepared link, and no ledger lists it";
            census.findings.note(Problem::UnlistedOrphan, census[number].id, detail);
        }
    }
    let prepared_files: Vec<_> = prepared.keys().copied().collect();
    for name in &census.names {
        if prepared.get(&name.file) == Some(&(census[name.directory].id, name.hash)) {
            prepared.remove(&name.file);
        }
    }
    resolve_moves(census, &prepared_files, |file| !prepared.contains_key(&file));
    for number in prepared.into_keys() {
        let file = &mut census[number];
        file.links = if file.kind == Some(FileKind::Directory) { 0 } else { file.links.saturating_sub(1) };
    }
}

/// A moving file's links count its fallback too. Takes that name away where the prepared one `exists`.
fn resolve_moves(census: &mut Census, prepared: &[FileNumber], exists: impl Fn(FileNumber) -> bool) {
    let mut moving = std::mem::take(&mut census.moving);
    for &file in prepared {
        let Some(&(dir, key)) = moving.get(&file) else { continue };
        let (id, dir) = (census[file].id, census.find(dir));
        let Some(dir) = dir.filter(|dir| moving.get(dir).is_some_and(|(partner, _)| *partner == id)) else {
            continue;
        };
        let is_fallback = |name: &Name| (name.directory, name.file, name.hash) == (dir, file, hash_in(key));
        let Some(fallback) = census.names.iter().position(is_fallback).filter(|_| !id.is_directory()) else {
            continue;
        };
        moving.retain(|number, _| ![file, dir].contains(number));
        if exists(file) {
            census.names.swap_remove(fallback);
            census.superseded.insert((dir, key, id));
            census[file].links = census[file].links.saturating_sub(1);
        }
    }
    for number in moving.into_keys() {
        census.blame(number, Problem::BadItem, "it is part of a move of which its partner knows nothing");
    }
}
