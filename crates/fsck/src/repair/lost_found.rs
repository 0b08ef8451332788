//! Files that no directory names get a name in `/lost+found`, after their inode's number.

use std::collections::BTreeMap;

use allmend_format::inode::{FileKind, Time};
use allmend_format::item::DirEntry;
use allmend_format::{Block, BlockKind, FileId, Superblock};

use super::allocator::Allocator;
use super::file::NewEntry;
use super::writer::write_homes;
use crate::Result;
use crate::census::FileNumber;
use crate::survey::Survey;
use crate::tree::{self, Visitor};
use crate::volume::Volume;

const NAME: &str = "lost+found";

/// The directory that needs new entries in this round, and the entries.
///
/// If there is no `lost+found`, this round only makes one, and the next fills it.
pub(super) async fn plan(
    volume: &Volume,
    survey: &Survey,
    allocator: &mut Allocator<'_>,
) -> Result<Option<(FileNumber, Vec<NewEntry>)>> {
    let (census, superblock) = (&survey.census, &volume.superblock);
    if survey.namespace.lost.is_empty() {
        return Ok(None);
    }
    let mut rivals = Rivals::default();
    if census[FileNumber::ROOT].kind.is_some() {
        tree::walk(volume, &volume.fetch_known(superblock.root()).await?, &mut rivals).await?;
    }
    // Something else may have the name.
    for name in (0u64..).map(|n| if n == 0 { NAME.to_owned() } else { format!("{NAME}.{n}") }) {
        let Some(file) = rivals.0.get(name.as_bytes()).and_then(|file| census.find(*file)) else {
            let Some(extent) = allocator.take(1) else { break };
            let file = FileId::offline(extent.start);
            write_homes(volume, &[empty_directory(superblock, file, 0o700)]).await?;
            let entry = NewEntry { file, kind: FileKind::Directory, name: name.into() };
            return Ok(Some((FileNumber::ROOT, vec![entry])));
        };
        let in_root = survey.namespace.holder(file) == Some(FileNumber::ROOT);
        if in_root
            && census[file].kind == Some(FileKind::Directory)
            && is_private(&volume.fetch_known(census[file].id).await?)
        {
            let entries = survey.namespace.lost.iter().filter_map(|lost| {
                let lost = &census[*lost];
                Some(NewEntry { file: lost.id, kind: lost.kind?, name: format!("#{}", lost.id).into() })
            });
            return Ok(Some((file, entries.collect())));
        }
    }
    Ok(None)
}

/// Whether only the superuser can enter it. A lost file may have relied on its directory to keep others out,
/// and any user may have made one of this name. With an ACL, the group's bits are its mask.
fn is_private(directory: &Block) -> bool {
    directory.inode().uid == 0 && directory.inode().mode.get() & 0o077 == 0
}

/// The inode of an empty directory in the root, which belongs to the superuser.
pub(super) fn empty_directory(superblock: &Superblock, file: FileId, permissions: u32) -> Block {
    let mut block = Block::new(BlockKind::Inode, superblock.volume, file.block(), file.into());
    let (inode, now) = (block.inode_mut(), Time::from(allmend_env::wall_clock()));
    inode.mode = (FileKind::Directory.mode_bits() | permissions).into();
    (inode.links, inode.parent) = (2.into(), superblock.root());
    [inode.accessed, inode.modified, inode.changed, inode.born] = [now; 4];
    block
}

/// The names in the root that `lost+found` might want.
#[derive(Default)]
struct Rivals(BTreeMap<Vec<u8>, FileId>);

impl Visitor for Rivals {
    fn item(&mut self, _key: u64, value: &[u8]) {
        if let Ok(entry) = DirEntry::decode(value)
            && entry.name.starts_with(NAME.as_bytes())
        {
            self.0.insert(entry.name.to_vec(), entry.file);
        }
    }
}
