//! Shared files that keep their size, and are overwritten in place.
//!
//! Every other file gets its old mtime back after each write, as `rsync -t` does. Nothing that the kernel
//! compares has then changed, and only a real invalidation can make the new bytes show.

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;

use rustix::fs::OFlags;

use super::client::{Client, Step};
use super::posix::{failed, open_at, read_part, reader_for, times};
use crate::history::{Answer, Call, Chore, MIXED, Object};
use crate::pattern::{Family, Pattern, stamp_of};

/// From a size that fits in an inode to one that takes many pages.
const SIZES_BYTES: [usize; 7] = [200, 4096, 12_288, 3000, 8000, 70_000, 160_000];
const RESTORED_MTIME: u32 = 1_000_000_000;

fn size_bytes(index: u32) -> usize {
    SIZES_BYTES[index as usize % SIZES_BYTES.len()]
}

fn pattern(index: u32) -> Pattern {
    Pattern::new(Family::Overwritten, index)
}

fn path(index: u32) -> String {
    format!("files/overwritten.{index}")
}

impl Client {
    pub fn make_overwritten(&mut self, index: u32) -> Step {
        let file = self.open(&path(index), OFlags::WRONLY | OFlags::CREATE)?;
        self.close(file)?;
        self.overwrite(index)
    }

    pub fn overwrite(&mut self, index: u32) -> Step {
        let stamp = self.load.stamp();
        let bytes = pattern(index).fill(stamp, size_bytes(index));
        self.with_writer(&path(index), |client, file| {
            let (result, span) = client.timed(|| file.write_all_at(&bytes, 0));
            let answer = result.map_or_else(|error| failed(&error), |()| Answer::Done);
            let head = client.record(Object::Head(index), Call::Set(stamp), span, answer.clone());
            client.record(Object::Tail(index), Call::Set(stamp), span, answer).and(head)?;
            if index.is_multiple_of(2) {
                client.chore(Chore::SetTimes, || rustix::fs::futimens(file, &times(RESTORED_MTIME)))?;
            }
            Ok(())
        })
    }

    pub fn read_overwritten(&mut self, index: u32, way: u32) -> Step {
        let (path, size, root) = (path(index), size_bytes(index), self.root.clone());
        let (flags, via) = reader_for(way, way.is_multiple_of(2));
        let held = if way.is_multiple_of(2) { Some(self.held_as(&path, flags)?) } else { None };
        let (result, span) = self.timed(|| match &held {
            Some(file) => read_part(file, size, pattern(index)),
            None => read_part(&open_at(&root, &path, flags)?, size, pattern(index)),
        });
        let mut mixed = None;
        let [head, tail] = match result.map(|(bytes, death)| (pattern(index).author(&bytes), bytes, death)) {
            Ok((Ok(author), bytes, death)) if bytes.len() == size || death.is_some() => {
                let words = bytes.as_chunks().0;
                mixed = (author == MIXED).then(|| BTreeSet::from_iter(words.iter().map(stamp_of)));
                let [head, tail] =
                    [words[0], words[words.len() - 1]].map(|word| Answer::Value(stamp_of(&word)));
                // The part that a dying mount returned must be as fresh as any other.
                [head, death.as_ref().map_or(tail, failed)]
            }
            Ok((author, bytes, _)) => {
                let what = author.err().unwrap_or_else(|| format!("{} bytes, not {size}", bytes.len()));
                [Answer::Wrong(what.clone()), Answer::Wrong(what)]
            }
            Err(error) => [failed(&error), failed(&error)],
        };
        self.record(Object::Head(index), Call::Get(via), span, head)?;
        if let Some(stamps) = mixed {
            self.record(Object::Head(index), Call::Mixed(via), span, Answer::Pieces(Vec::from_iter(stamps)))?;
        }
        self.record(Object::Tail(index), Call::Get(via), span, tail).map(drop)
    }
}
