//! Bytes kept in the tree itself: a small file, a symbolic link's target, an attribute's value.

use std::ops::{ControlFlow, RangeInclusive};

use allmend_format::Damage;
use allmend_format::item::{CHUNK_BYTES, CONTENT};

use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::{Error, Result};

impl Tree<'_> {
    /// The chunks within `keys`, joined.
    pub async fn chunks(&self, keys: RangeInclusive<u64>) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        let join = |_, chunk: &[u8]| {
            bytes.extend_from_slice(chunk);
            Ok(ControlFlow::<()>::Continue(()))
        };
        self.scan(keys, join).await?;
        Ok(bytes)
    }

    /// The contents of an inline file or a symbolic link.
    pub async fn inline_bytes(&self) -> Result<Vec<u8>> {
        let size = self.root.inode().size.get();
        let bytes = self.chunks(0..=size / CHUNK_BYTES as u64).await?;
        if bytes.len() as u64 != size {
            return Err(Error::corrupt(
                self.root.addr(),
                Damage::Malformed("its contents and its size differ"),
            ));
        }
        Ok(bytes)
    }
}

impl Edit<'_> {
    /// Stores `bytes` in chunks, under the keys from `first` on.
    pub async fn insert_chunks(&mut self, first: u64, bytes: &[u8]) -> Result<()> {
        for (key, chunk) in (first..).zip(bytes.chunks(CHUNK_BYTES)) {
            self.insert(key, chunk).await?;
        }
        Ok(())
    }

    /// Replaces the contents of an inline file or a symbolic link. Shortening them needs no space.
    pub async fn set_inline_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.remove_all(bytes.len().div_ceil(CHUNK_BYTES) as u64..=*CONTENT.end()).await?;
        self.insert_chunks(0, bytes).await?;
        self.fields().size = (bytes.len() as u64).into();
        Ok(())
    }
}
