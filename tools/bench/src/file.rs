//! Writing one version of a file, and reading it back with every byte and its length checked.
//!
//! A file's first word is its version. The rest follows from its name and that version.

use std::os::fd::OwnedFd;

use rustix::fs::OFlags;

use crate::call::Call;
use crate::client::{Client, Outcome};
use crate::content::{self, WORD_BYTES};
use crate::ledger::{FIRST_VERSION, SIZE_CYCLE, Version};
use crate::random::{Dice, mix};

const CHUNK_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy)]
pub enum Sizes {
    Fixed(u64),
    /// The first version is an empty placeholder, and later ones have this size.
    Placeholders(u64),
    /// 1 to 256 KiB, even on a log scale, and a little different at each version so that stat shows it.
    Assets,
    /// 5 to 100 MB times the scale, even on a log scale.
    Frames {
        scale: f64,
    },
}

/// A file that is written once, and so needs no ledger.
pub struct Plain {
    pub path: String,
    pub key: u64,
    pub size: u64,
}

impl Plain {
    pub fn write(&self, client: &mut Client) -> Outcome {
        write_file(client, &self.path, self.key, FIRST_VERSION, self.size)
    }

    pub fn stat(&self, client: &mut Client) -> Outcome {
        client.expect_size(&self.path, Some(self.size))
    }

    pub fn read(&self, client: &mut Client) -> Outcome {
        let version = read_file(client, &self.path, self.key, Sizes::Fixed(self.size))?;
        version.map(drop).ok_or_else(|| client.missing(&self.path))
    }
}

/// Writes a new file and closes it.
pub fn write_file(client: &mut Client, path: &str, key: u64, version: Version, size: u64) -> Outcome {
    let file = client.create(path)?;
    for offset in (0..size).step_by(CHUNK_BYTES as usize) {
        let length = (size - offset).min(CHUNK_BYTES) as usize;
        let chunk = client.buffer(length);
        content::fill(mix(key, version.into()), offset, chunk);
        if offset == 0 {
            chunk[..WORD_BYTES].copy_from_slice(&u64::from(version).to_le_bytes());
        }
        client.write(path, &file, length)?;
    }
    client.close(if size > CHUNK_BYTES { Call::CloseLarge } else { Call::CloseWritten }, path, file)
}

/// Opens a file and reads its version. `None` if it is missing.
pub fn open_file(client: &mut Client, path: &str) -> Outcome<Option<(OwnedFd, Version)>> {
    let Some(file) = client.open(path, OFlags::RDONLY)? else { return Ok(None) };
    let version = client.read(path, &file, 0, WORD_BYTES)?.first_chunk().map_or(0, version_in);
    Ok(Some((file, version)))
}

/// Zero, which no file has, if the header makes no sense.
fn version_in(header: &[u8; WORD_BYTES]) -> Version {
    u64::from_le_bytes(*header).try_into().unwrap_or(0)
}

/// Whether `bytes` are what that version of `key` has at `offset`.
pub fn is_piece_of(key: u64, version: Version, offset: u64, bytes: &[u8]) -> bool {
    match bytes.split_first_chunk().filter(|_| offset == 0) {
        Some((header, body)) => {
            version_in(header) == version && is_piece_of(key, version, WORD_BYTES as u64, body)
        }
        None => content::matches(mix(key, version.into()), offset, bytes),
    }
}

/// Reads a whole file and checks that it is some one version of `key`. `None` if it is missing.
pub fn read_file(client: &mut Client, path: &str, key: u64, sizes: Sizes) -> Outcome<Option<Version>> {
    let Some(file) = client.open(path, OFlags::RDONLY)? else { return Ok(None) };
    // Asking for more than there should be shows, in the same call, that the file ends there.
    let length = (sizes.largest(key) + WORD_BYTES as u64).min(CHUNK_BYTES) as usize;
    let (mut version, mut offset) = (FIRST_VERSION, 0);
    loop {
        let chunk = client.read(path, &file, offset, length)?;
        let (end, last) = (offset + chunk.len() as u64, chunk.len() < length);
        if offset == 0 {
            version = chunk.first_chunk().map_or(version, version_in);
        }
        if !is_piece_of(key, version, offset, chunk) {
            return Err(client.wrong(path, format_args!("is corrupt in bytes {offset}..{end}")));
        }
        offset = end;
        if last {
            break;
        }
    }
    if offset != sizes.of(key, version) {
        return Err(
            client.wrong(path, format_args!("ends at byte {offset}, where version {version} does not"))
        );
    }
    client.close(Call::CloseRead, path, file)?;
    Ok(Some(version))
}

impl Sizes {
    fn largest(self, key: u64) -> u64 {
        match self {
            Sizes::Fixed(size) | Sizes::Placeholders(size) => size,
            Sizes::Frames { scale } => ((scale * 5e6 * 20f64.powf(Dice(key).fraction())) as u64 + 1)
                .next_multiple_of(WORD_BYTES as u64),
            Sizes::Assets => {
                let size = (1024.0 * 256f64.powf(Dice(key).fraction())) as u64;
                size.next_multiple_of(WORD_BYTES as u64).max(1024 + u64::from(SIZE_CYCLE) * WORD_BYTES as u64)
            }
        }
    }

    pub fn of(self, key: u64, version: Version) -> u64 {
        match self {
            Sizes::Placeholders(_) if version == FIRST_VERSION => 0,
            Sizes::Assets => self.largest(key) - u64::from(version % SIZE_CYCLE) * WORD_BYTES as u64,
            _ => self.largest(key),
        }
    }
}
