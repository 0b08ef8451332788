//! Walks through a mounted volume that end even if it has loops or absurd sizes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use allmend_format::inode::FileKind;
use allmend_format::{BLOCK_BYTES, FileId};
use allmend_fs::{Allocate, Error, Fs, Lookup, Rename, Result, Seek, SetAttr, SetXattr, WriteAt};

use crate::write_file;

/// Every file, by its path from the root.
pub type Tree = BTreeMap<String, Seen>;

/// What a program could learn of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seen {
    pub file: FileId,
    /// Zero for a directory, whose size only tells how its tree is packed.
    pub size: u64,
    pub links: u32,
    /// The start of its contents.
    pub bytes: Vec<u8>,
    pub xattrs: BTreeMap<Vec<u8>, Vec<u8>>,
}

struct Name {
    path: String,
    dir: FileId,
    name: Vec<u8>,
    file: FileId,
    kind: FileKind,
}

/// All names that listings show, parents first.
async fn names(fs: &Fs, errors: &mut Vec<Error>) -> Vec<Name> {
    let (mut names, mut entered) = (Vec::new(), BTreeSet::from([fs.root()]));
    let mut waiting = VecDeque::from([(String::new(), fs.root())]);
    while let Some((above, dir)) = waiting.pop_front() {
        let listed = fs.list(dir, 0, |entry| {
            if !matches!(entry.name, b"." | b"..") {
                let path = format!("{above}/{}", entry.name.escape_ascii());
                if entry.kind == FileKind::Directory && entered.insert(entry.file) {
                    waiting.push_back((path.clone(), entry.file));
                }
                names.push(Name { path, dir, name: entry.name.to_vec(), file: entry.file, kind: entry.kind });
            }
            true
        });
        errors.extend(listed.await.err());
    }
    names
}

/// Reads everything, and changes nothing.
#[allmend_env::boxed]
pub async fn read_tree(fs: &Fs) -> Result<Tree> {
    let (mut tree, mut errors) = (Tree::new(), Vec::new());
    for name in names(fs, &mut errors).await {
        tree.insert(name.path.clone(), look_at(fs, &name).await?);
    }
    errors.pop().map_or(Ok(tree), Err)
}

async fn look_at(fs: &Fs, name: &Name) -> Result<Seen> {
    let Lookup::Found(entry) = fs.lookup(name.dir, &name.name).await? else { return Err(Error::NotFound) };
    let attr = fs.getattr(entry.file).await?;
    let bytes = match attr.kind {
        FileKind::Regular => fs.read(&fs.open(attr.file).await?.0, 0, 8 << 12).await?.to_vec(),
        FileKind::Symlink => fs.readlink(attr.file).await?.to_vec(),
        _ => Vec::new(),
    };
    let mut xattrs = BTreeMap::new();
    for name in fs.listxattr(attr.file).await? {
        xattrs.insert(name.clone(), fs.getxattr(attr.file, &name).await?);
    }
    let size = if attr.kind == FileKind::Directory { 0 } else { attr.size };
    Ok(Seen { file: attr.file, size, links: attr.links, bytes, xattrs })
}

/// Reads every file, changes it in every way and then deletes it. Returns the errors that it met, each with
/// the file whose contents it was reading or changing, if any.
#[allmend_env::boxed]
pub async fn exercise(fs: &Fs) -> Vec<(Option<FileId>, Error)> {
    let (mut errors, mut of_contents) = (Vec::new(), Vec::new());
    let names = names(fs, &mut errors).await;
    for name in &names {
        let blame = |error| (Some(name.file), error);
        of_contents.extend(look_at(fs, name).await.err().map(blame));
        errors.extend(fs.setxattr(name.file, b"trusted.mark", &[1; 1300], SetXattr::Either).await.err());
        match name.kind {
            FileKind::Directory => errors.extend(change_directory(fs, name).await.err()),
            FileKind::Regular => of_contents.extend(change_file(fs, name.file).await.err().map(blame)),
            _ => {}
        }
    }
    for Name { dir, name, kind, .. } in names.iter().rev() {
        errors.extend(match kind {
            FileKind::Directory => fs.rmdir(*dir, name).await.err(),
            _ => fs.unlink(*dir, name).await.err(),
        });
    }
    errors.extend(fs.statfs().await.err());
    errors.extend(fs.sync().await.err());
    errors.into_iter().map(|error| (None, error)).chain(of_contents).collect()
}

async fn change_directory(fs: &Fs, Name { dir, name, file, .. }: &Name) -> Result<()> {
    let (new, _) = write_file(fs, *file, "exercise", 2 * BLOCK_BYTES).await?;
    fs.link(new, *dir, b"exercise-link").await?;
    fs.unlink(*file, b"exercise").await?;
    fs.unlink(*dir, b"exercise-link").await?;
    fs.rename(*dir, name, fs.root(), b"exercise-moved", Rename::NoReplace).await?;
    fs.rename(fs.root(), b"exercise-moved", *dir, name, Rename::NoReplace).await.map(drop)
}

async fn change_file(fs: &Fs, file: FileId) -> Result<()> {
    let (handle, attr) = fs.open(file).await?;
    if attr.size > 0 {
        fs.seek(&handle, Seek::Hole, 0).await?;
    }
    fs.write(&handle, WriteAt::Offset(1), b"changed").await?;
    // The many small files would only repeat each other.
    if attr.size != 10 {
        fs.write(&handle, WriteAt::Offset(attr.size.min(1 << 40)), &[9; 5000]).await?;
        fs.allocate(&handle, Allocate::Punch, 100, 9000).await?;
        fs.setattr(file, SetAttr { size: Some(attr.size / 2), ..SetAttr::default() }).await?;
        fs.setattr(file, SetAttr { size: Some(attr.size), ..SetAttr::default() }).await?;
    }
    fs.flush(&handle).await
}
