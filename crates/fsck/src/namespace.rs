//! The names, checked against the inodes: links, parents, loops and what nothing leads to.
//!
//! Of all names of directories, a forest is kept. A name is refused if its directory has one already
//! or if it would close a loop, and names that agree with the directory's own idea of its parent are
//! tried first. Every tree of that forest but the root's is lost.

use std::collections::BTreeMap;

use allmend_format::Damage;
use allmend_format::inode::FileKind;

use crate::Problem;
use crate::inode_map::{Dirent, FileNumber, InodeMap, hash_in};
use crate::volume::ReadFault;

/// What the names say that each file should be.
pub(crate) struct Namespace {
    /// How many links each file should have.
    links: Vec<u32>,
    /// For each file, some directory that names it. For a directory, the one that is accepted as its
    /// parent.
    parents: Vec<Option<FileNumber>>,
    /// The files without a name that are not meant to be deleted.
    pub lost: Vec<FileNumber>,
}

impl Namespace {
    /// Checks all names and link counts of a finished inode map, and notes in it what is wrong.
    pub fn check(inodes: &mut InodeMap) -> Self {
        let mut namespace =
            Self { links: vec![0; inodes.len()], parents: vec![None; inodes.len()], lost: Vec::new() };
        if let Some(&fault) = inodes.missing.get(&FileNumber::ROOT) {
            inodes.note_damage(
                FileNumber::ROOT,
                Problem::BadBlock,
                format_args!("the root directory: {fault}"),
            );
        }
        resolve_prepared_links(inodes);
        let mut of_directories = Vec::new();
        for name in std::mem::take(&mut inodes.names) {
            match check_name(inodes, name) {
                Some(FileKind::Directory) => of_directories.push(name),
                Some(_) => {
                    namespace.parents[name.file.index()] = Some(name.directory);
                    namespace.add_links(name.file, 1);
                }
                None if name.file != FileNumber::ROOT => {
                    namespace.parents[name.file.index()] = Some(name.directory);
                }
                None => {}
            }
            // A directory with entries is not waiting to be deleted, whatever it says.
            namespace.links[name.directory.index()] = namespace.links[name.directory.index()].max(2);
        }
        namespace.grow_forest(inodes, of_directories);
        for number in (0..inodes.len() as u32).map(FileNumber) {
            namespace.check_file(inodes, number);
        }
        namespace
    }

    /// How many links `file` should have.
    pub fn links(&self, file: FileNumber) -> u32 {
        self.links[file.index()]
    }

    /// A directory that names `file`.
    pub fn parent(&self, file: FileNumber) -> Option<FileNumber> {
        self.parents[file.index()]
    }

    /// `file`, the directory that holds it, and so on upwards.
    pub fn ancestry(&self, file: FileNumber) -> impl Iterator<Item = FileNumber> {
        std::iter::successors(Some(file), |file| self.parent(*file))
    }

    fn add_links(&mut self, file: FileNumber, links: u32) {
        self.links[file.index()] = self.links[file.index()].saturating_add(links);
    }

    /// Accepts or refuses each of `names`, which are the names of directories.
    fn grow_forest(&mut self, inodes: &mut InodeMap, mut names: Vec<Dirent>) {
        names.sort_by_key(|name| inodes.parents[&name.file] != inodes[name.directory].id);
        let mut tops = DisjointSets((0..inodes.len() as u32).collect());
        for Dirent { directory, file, .. } in names {
            let unnamed = file != FileNumber::ROOT && self.parent(file).is_none();
            let child = inodes[file].id;
            if unnamed && tops.hang(file, directory) {
                self.parents[file.index()] = Some(directory);
                self.add_links(directory, 1);
            } else if self.ancestry(directory).any(|above| above == file) {
                let detail = format_args!("it names directory {child}, within which it lies");
                inodes.note_damage(directory, Problem::DirectoryLoop, detail);
            } else {
                let detail = format_args!("it gives directory {child} a second name");
                inodes.note_damage(directory, Problem::DirectoryNamedTwice, detail);
            }
        }
    }

    /// Checks one file's link count, parent and listing against what the names say.
    fn check_file(&mut self, inodes: &mut InodeMap, number: FileNumber) {
        let file = &inodes[number];
        let (Some(kind), links, trimming, listed) = (file.kind, file.links, file.trimming, file.listed)
        else {
            return;
        };
        let parent = if number == FileNumber::ROOT { Some(number) } else { self.parent(number) };
        let Some(parent) = parent else {
            if inodes.is_quota_file(number) {
                return;
            }
            if links > 0 || self.links(number) > 0 {
                inodes.findings.note(Problem::Unreachable, inodes[number].id, "no directory names it");
                self.lost.push(number);
            } else if !listed {
                let detail = "it is unlinked, and no slot list has it for deletion";
                inodes.findings.note(Problem::UnlistedOrphan, inodes[number].id, detail);
            }
            return;
        };
        if kind == FileKind::Directory {
            self.links[number.index()] = self.links(number).max(2);
            let (recorded, actual) = (inodes.parents[&number], inodes[parent].id);
            if recorded != actual {
                inodes.note_damage(
                    number,
                    Problem::Parent,
                    format_args!("it is in {actual:?}, not in {recorded:?}"),
                );
            }
        }
        let proper = self.links(number);
        if links != proper {
            inodes.note_damage(
                number,
                Problem::LinkCount,
                format_args!("it counts {links} links and has {proper}"),
            );
        }
        if trimming && !listed {
            let detail = "it is being trimmed, and no slot list has it";
            inodes.findings.note(Problem::UnlistedOrphan, inodes[number].id, detail);
        }
    }
}

/// The kind of the file that `name` leads to, if it leads to one.
fn check_name(inodes: &mut InodeMap, name: Dirent) -> Option<FileKind> {
    let (id, kind, stated) = (inodes[name.file].id, inodes[name.file].kind, name.kind);
    match (kind, inodes.missing.get(&name.file).copied()) {
        (Some(kind), _) if kind == stated => {}
        (Some(kind), _) => {
            let detail = format_args!("it names inode {id} as {stated:?}, which is {kind:?}");
            inodes.note_damage(name.directory, Problem::NameKind, detail);
        }
        (None, None | Some(ReadFault::Damaged(Damage::Misplaced))) => {
            let detail = format_args!("it names inode {id:?}, which does not exist");
            inodes.note_damage(name.directory, Problem::DanglingName, detail);
        }
        (None, Some(fault)) => {
            inodes.damaged.insert(name.directory);
            let detail = format_args!("{fault}; directory {} names it", inodes[name.directory].id);
            inodes.findings.note(Problem::BadBlock, id, detail.to_string());
        }
    }
    kind
}

/// For each directory, one that lies above it or itself: a union-find over the forest.
struct DisjointSets(Vec<u32>);

impl DisjointSets {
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
fn resolve_prepared_links(inodes: &mut InodeMap) {
    let mut prepared: BTreeMap<_, _> = std::mem::take(&mut inodes.prepared).into_iter().collect();
    for number in prepared.keys().copied() {
        if !inodes[number].listed {
            let detail = "it has a prepared link, and no slot list has it";
            inodes.findings.note(Problem::UnlistedOrphan, inodes[number].id, detail);
        }
    }
    let prepared_files: Vec<_> = prepared.keys().copied().collect();
    for name in &inodes.names {
        if prepared.get(&name.file) == Some(&(inodes[name.directory].id, name.hash)) {
            prepared.remove(&name.file);
        }
    }
    resolve_moves(inodes, &prepared_files, |file| !prepared.contains_key(&file));
    for number in prepared.into_keys() {
        let file = &mut inodes[number];
        file.links = if file.kind == Some(FileKind::Directory) { 0 } else { file.links.saturating_sub(1) };
    }
}

/// A moving file's links count its fallback too. Takes that name away where the prepared one `exists`.
fn resolve_moves(inodes: &mut InodeMap, prepared: &[FileNumber], exists: impl Fn(FileNumber) -> bool) {
    let mut moving = std::mem::take(&mut inodes.moving);
    for &file in prepared {
        let Some(&(dir, key)) = moving.get(&file) else { continue };
        let (id, dir) = (inodes[file].id, inodes.find(dir));
        let Some(dir) = dir.filter(|dir| moving.get(dir).is_some_and(|(partner, _)| *partner == id)) else {
            continue;
        };
        let is_fallback = |name: &Dirent| (name.directory, name.file, name.hash) == (dir, file, hash_in(key));
        let Some(fallback) = inodes.names.iter().position(is_fallback).filter(|_| !id.is_directory()) else {
            continue;
        };
        moving.retain(|number, _| ![file, dir].contains(number));
        if exists(file) {
            inodes.names.swap_remove(fallback);
            inodes.superseded.insert((dir, key, id));
            inodes[file].links = inodes[file].links.saturating_sub(1);
        }
    }
    for number in moving.into_keys() {
        inodes.note_damage(
            number,
            Problem::BadItem,
            "it is part of a move of which its partner knows nothing",
        );
    }
}
