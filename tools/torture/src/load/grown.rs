//! Shared files that change their size: appended to, written past their end, and truncated either way.
//!
//! A file is a row of equal pieces, each one write or a hole. No piece is ever overwritten, since a crash may
//! tear an overwrite but never an extension.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::sync::Mutex;

use rand::Rng;
use rustix::fs::{AtFlags, OFlags, StatxFlags, statx};

use super::client::{Client, Step};
use super::posix::{death_after, failed, open_at, read_once, reader_for, stat_at, write_once};
use crate::history::{Answer, Call, MIXED, NOTHING, Object, SHORT, Stamp, Via};
use crate::pattern::{Family, Pattern, stamp_of};

/// Pieces of the first three sizes straddle pages. The kernel splits a positioned write of such a piece in
/// two, so those files are logs: only appended to and emptied.
const PIECES_BYTES: [usize; 7] = [40, 1000, 5000, 256, 1024, 4096, 16_384];
const LOG_SIZES: usize = 3;
/// A file that is found longer than this is cut back.
const LONG_PIECES: u32 = 14;
/// A read that fills this may not have reached the end.
const READ_LIMIT_PIECES: usize = 256;

/// Makes a read or a truncate. The rehearsals make one at a time, since tmpfs lets a read copy what a truncate has just cleared.
fn in_turn<T>(call: impl FnOnce() -> T) -> T {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = cfg!(test).then(|| TURN.lock());
    call()
}

#[derive(Clone, Copy)]
struct Grown(u32);

impl Grown {
    fn path(self) -> String {
        format!("files/grown.{}", self.0)
    }

    fn piece_bytes(self) -> usize {
        PIECES_BYTES[self.0 as usize % PIECES_BYTES.len()]
    }

    fn is_log(self) -> bool {
        self.0 as usize % PIECES_BYTES.len() < LOG_SIZES
    }

    fn offset(self, pieces: u32) -> u64 {
        u64::from(pieces) * self.piece_bytes() as u64
    }

    fn pattern(self) -> Pattern {
        Pattern::new(Family::Grown, self.0)
    }

    fn size(self, len_bytes: i64) -> Answer {
        let piece_bytes = self.piece_bytes() as i64;
        match len_bytes % piece_bytes {
            0 => Answer::Value((len_bytes / piece_bytes) as u32),
            _ => Answer::Wrong(format!("{len_bytes} bytes, in a file of {piece_bytes}-byte writes")),
        }
    }

    fn pieces(self, bytes: &[u8]) -> Answer {
        let author = |piece: &[u8]| match self.pattern().author(piece)? {
            NOTHING | MIXED if piece.len() < self.piece_bytes() => Ok(MIXED),
            _ if piece.len() < self.piece_bytes() => Ok(SHORT),
            author => Ok(author),
        };
        bytes
            .chunks(self.piece_bytes())
            .map(author)
            .collect::<Result<_, _>>()
            .map_or_else(Answer::Wrong, Answer::Pieces)
    }

    /// Reads the file with one call. A mount that dies under it ends it at a page, short of the size that the
    /// kernel itself has, and leaves the error for the next read. A stale answer would agree with that size.
    fn read(self, file: &File, via: Via) -> io::Result<Reading> {
        let bytes = in_turn(|| read_once(file, READ_LIMIT_PIECES * self.piece_bytes()))?;
        let known = || statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE);
        let authors = || bytes.chunks(self.piece_bytes()).map(|piece| self.pattern().author(piece)).collect();
        if known().is_ok_and(|known| known.stx_size > bytes.len() as u64)
            && let Ok::<Vec<_>, _>(authors) = authors()
            && !authors.contains(&MIXED)
            && let Some(error) = death_after(file, bytes.len())
        {
            return Ok(Reading::CutShort(authors, error));
        }
        Ok(match self.pieces(&bytes) {
            Answer::Pieces(pieces)
                if via.is_cached() && (pieces.contains(&MIXED) || pieces.contains(&SHORT)) =>
            {
                Reading::Blend(self.unblend(&bytes))
            }
            answer => Reading::Whole(answer),
        })
    }

    /// Rows of whole pieces that between them have every word of `bytes`, and its end.
    fn unblend(self, bytes: &[u8]) -> Vec<Vec<Stamp>> {
        let authors_of =
            |piece: &[u8]| Vec::from_iter(BTreeSet::from_iter(piece.as_chunks().0.iter().map(stamp_of)));
        let authors = Vec::from_iter(bytes.chunks(self.piece_bytes()).map(authors_of));
        let row = |number: usize| Vec::from_iter(authors.iter().map(|all| all[number % all.len()]));
        let mut rows = Vec::from_iter((0..authors.iter().map(Vec::len).max().unwrap_or(1)).map(row));
        rows.push(rows[0][..bytes.len() / self.piece_bytes()].into());
        rows
    }
}

/// What came of a read.
enum Reading {
    Whole(Answer),
    /// A cached read in which some piece is not one whole write. Each of these rows is judged as a read of its own.
    Blend(Vec<Vec<Stamp>>),
    /// Who wrote each piece that it reached, and how the mount then failed.
    CutShort(Vec<Stamp>, io::Error),
}

impl Client {
    pub fn make_grown(&mut self, index: u32) -> Step {
        let file = self.open(&Grown(index).path(), OFlags::WRONLY | OFlags::CREATE)?;
        self.sync(&file)?;
        self.close(file)
    }

    /// Changes the file's size. `alone` says that no other client is changing it.
    pub fn resize(&mut self, index: u32, alone: bool) -> Step {
        let (grown, object, stamp) = (Grown(index), Object::Grown(index), self.load.stamp());
        let piece = grown.pattern().fill(stamp, grown.piece_bytes());
        if self.rng.random_ratio(3, 5) {
            let file = self.open(&grown.path(), OFlags::WRONLY | OFlags::APPEND)?;
            // With O_APPEND, Linux ignores the offset.
            self.call(object, Call::Append(stamp), || write_once(&file, &piece, 0))?;
            self.close(file)?;
            self.confirm();
            return Ok(());
        }
        self.with_writer(&grown.path(), |client, file| {
            let size = || Ok(grown.size(rustix::fs::fstat(file)?.st_size));
            let Answer::Value(len) = client.call(object, Call::Size(Via::Stat), size)? else { return Ok(()) };
            let pieces = match (grown.is_log(), len > LONG_PIECES) {
                (true, true) => 0,
                (true, false) => return Ok(()),
                (false, false) if alone && client.rng.random() => {
                    let at = len + client.rng.random_range(0..3);
                    let put = || write_once(file, &piece, grown.offset(at));
                    return client.call(object, Call::Put { piece: at, stamp }, put).map(drop);
                }
                (false, _) => client.rng.random_range(0..LONG_PIECES.min(len + 4)),
            };
            let truncate = || in_turn(|| file.set_len(grown.offset(pieces))).map(|()| Answer::Done);
            client.call(object, Call::Truncate { pieces }, truncate).map(drop)
        })
    }

    pub fn read_grown(&mut self, index: u32, way: u32) -> Step {
        let (grown, object, root) = (Grown(index), Object::Grown(index), self.root.clone());
        let (path, (flags, via)) = (grown.path(), reader_for(way, way.is_multiple_of(2)));
        match way % 4 {
            0 | 2 => {
                let file = self.held_as(&path, flags)?;
                self.read_pieces(object, via, || grown.read(&file, via))
            }
            1 => self.read_pieces(object, via, || grown.read(&open_at(&root, &path, flags)?, via)),
            _ => self.call(object, Call::Size(Via::Stat), || Ok(grown.size(stat_at(&root, &path)?.st_size))),
        }
        .map(drop)
    }

    fn read_pieces(
        &mut self,
        object: Object,
        via: Via,
        read: impl Fn() -> io::Result<Reading>,
    ) -> Step<Answer> {
        let (reading, span) = self.timed(read);
        let answer = match reading {
            Ok(Reading::Whole(answer)) => answer,
            Ok(Reading::Blend(mut rows)) => {
                for row in rows.split_off(1) {
                    self.record(object, Call::Read(via), span, Answer::Pieces(row))?;
                }
                Answer::Pieces(rows.remove(0))
            }
            // The part that a dying mount returned must be as fresh as any other.
            Ok(Reading::CutShort(authors, error)) => {
                let call = Call::ReadFirst { via, pieces: authors.len() as u32 };
                self.record(object, call, span, Answer::Pieces(authors))?;
                failed(&error)
            }
            Err(error) => failed(&error),
        };
        self.record(object, Call::Read(via), span, answer)
    }
}

#[test]
fn a_blend_keeps_each_author_of_a_piece_and_its_early_end() {
    let fill = |stamp| Grown(0).pattern().fill(stamp, 40);
    let bytes = [&fill(5)[..], &fill(6)[..16], &[0; 24], &fill(7)[..8]].concat();
    assert_eq!(Grown(0).unblend(&bytes), [vec![5, NOTHING, 7], vec![5, 6, 7], vec![5, NOTHING]]);
}
