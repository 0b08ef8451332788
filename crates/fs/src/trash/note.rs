//! Noting a name in the transaction that takes it away, or prepares to.
//!
//! A note nearly always fits in the inode's own block. If it needs space that even an empty trash cannot give, it is left
//! out: a full volume never makes a removal fail.

use std::ops::ControlFlow;

use allmend_env as env;
use allmend_format::FileId;
use allmend_format::inode::Flag;
use allmend_format::item::DirEntry;
use allmend_format::quota::QuotaId;
use allmend_format::trash::{NOTES, Removal};

use crate::inode::txn::{Edit, Fate};
use crate::inode::{Exclusive, now};
use crate::names::Keeping;
use crate::{Caller, Error, Fs, Result};

impl Fs {
    /// Must come before a change of the notes of `file`, since a buffer's reservation is made for the tree as it was.
    pub(crate) async fn before_noting(&self, file: &Exclusive) {
        if file.has_unwritten() {
            // A failure is counted in the inode, and is the writer's to hear of.
            _ = self.write_back(file).await;
        }
    }

    /// Has the trash keep the name that `file` loses by `edit`, if its tree asks for that. Returns that tree.
    pub(crate) async fn note_for_trash(
        &self,
        file: &Exclusive,
        edit: &mut Edit<'_>,
        (dir, name): (FileId, &[u8]),
        keeping: Keeping,
        caller: &dyn Caller,
    ) -> Result<Option<QuotaId>> {
        let fields = file.fields();
        let Some(tree) = keeping.tree else { return Ok(None) };
        if file.has_unwritten() || self.has_no_room_for_trash() || edit.space.is_without_extras() {
            return Ok(None);
        }
        let is_last = file.id.is_directory() || fields.links <= 1;
        let note = Removal {
            file: file.id,
            kind: fields.kind(),
            dir,
            tree,
            time: now(),
            is_adopted: false,
            remover: caller.uid(),
            blocks: if is_last { fields.blocks.get().saturating_add(1) } else { 0 },
            name: name.to_vec(),
        };
        if !file.id.is_directory() {
            edit.fields().remember_state(note.time);
        }
        Box::pin(edit.add_note(&note)).await?;
        self.trash.own_notes.add(&note);
        self.have_filed(file.id);
        Ok(Some(tree))
    }
}

impl Edit<'_> {
    /// Has this directory kept too when its turn comes, if one of its names has gone to the trash of some `tree`.
    pub fn keep_for_paths(&mut self, tree: Option<QuotaId>) {
        if tree.is_some() {
            self.fields().trash_below = tree.into();
        }
    }

    async fn add_note(&mut self, note: &Removal) -> Result<()> {
        let key = self.tree.first(NOTES).await?.map_or(*NOTES.end(), |newest| newest - 1);
        let blocks = self.fields().blocks;
        let inserted = self.insert(key.max(*NOTES.start()), &note.encode()).await;
        if matches!(inserted, Err(Error::NoSpace)) || self.fields().blocks != blocks {
            env::reached("a note for the trash needed space");
            self.space.note_extra();
        }
        self.fields().set(Flag::Noted, true);
        self.fate = Fate::Listed;
        inserted
    }

    async fn newest_note(&self) -> Result<Option<(u64, Removal)>> {
        self.tree.scan(NOTES, |key, value| Ok(ControlFlow::Break((key, Removal::decode(value)?)))).await
    }

    /// Takes out the newest note.
    pub async fn take_note(&mut self) -> Result<Option<Removal>> {
        let newest = self.newest_note().await?;
        if let Some((key, _)) = newest {
            self.remove(key).await?;
        }
        let has_more = self.tree.first(NOTES).await?.is_some();
        self.fields().set(Flag::Noted, has_more);
        Ok(newest.map(|(_, note)| note))
    }

    /// Takes back the note for the name of the prepared link, which has turned out to exist.
    pub async fn withdraw_note(&mut self) -> Result<()> {
        let (fields, superblock) = (*self.fields(), &self.tree.cache.superblock);
        let is_for_link = |note: Removal| {
            note.dir == fields.parent
                && DirEntry::keys(&note.name, superblock).contains(&fields.prepared_key.get())
        };
        if self.newest_note().await?.is_some_and(|(_, note)| is_for_link(note)) {
            env::reached("a note for the trash was withdrawn");
            self.take_note().await?;
        }
        Ok(())
    }
}
