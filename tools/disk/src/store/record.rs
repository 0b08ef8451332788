//! One small record that is replaced atomically, in space that was set aside: a full host can still fence.
//!
//! The file has two places, written in turn. Each holds a checksum, a length, a number and the record.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use allmend_iscsi::wire::{number, put_number};
use crc_fast::{CrcAlgorithm, checksum};
use rustix::fs::{FallocateFlags, fallocate};

/// Room for the most registrations, all under the longest names.
const PLACE_BYTES: usize = 1 << 20;
const HEADER_BYTES: usize = 16;

pub(super) struct RecordFile {
    file: File,
    number: u64,
    newest: Vec<u8>,
}

impl RecordFile {
    pub fn open(file: File) -> io::Result<RecordFile> {
        fallocate(&file, FallocateFlags::empty(), 0, 2 * PLACE_BYTES as u64)?;
        // What a killed predecessor wrote must be durable before it is acted on.
        file.sync_all()?;
        let mut places = vec![0; 2 * PLACE_BYTES];
        file.read_exact_at(&mut places, 0)?;
        // The first record goes to the second place, so the first is blank until one save has succeeded.
        let has_saved = places[..HEADER_BYTES] != [0; HEADER_BYTES];
        match places.chunks(PLACE_BYTES).filter_map(decode).max() {
            Some((number, newest)) => Ok(RecordFile { file, number, newest: newest.to_vec() }),
            None if has_saved => Err(io::Error::other("its reservations are damaged; restore the directory")),
            None => Ok(RecordFile { file, number: 0, newest: Vec::new() }),
        }
    }

    pub fn newest(&self) -> &[u8] {
        &self.newest
    }

    pub fn save(&mut self, record: &[u8]) -> io::Result<()> {
        assert!(HEADER_BYTES + record.len() <= PLACE_BYTES);
        let number = self.number + 1;
        let mut place = [&[0; HEADER_BYTES], record].concat();
        put_number(&mut place, 4, 4, record.len() as u64);
        put_number(&mut place, 8, 8, number);
        let sum = checksum(CrcAlgorithm::Crc32Iscsi, &place[4..]);
        put_number(&mut place, 0, 4, sum);
        self.file.write_all_at(&place, number % 2 * PLACE_BYTES as u64)?;
        self.file.sync_data()?;
        (self.number, self.newest) = (number, record.to_vec());
        Ok(())
    }
}

fn decode(place: &[u8]) -> Option<(u64, &[u8])> {
    let used = place.get(..HEADER_BYTES + number(place, 4, 4) as usize)?;
    let intact = checksum(CrcAlgorithm::Crc32Iscsi, &used[4..]) == number(place, 0, 4);
    intact.then(|| (number(place, 8, 8), &used[HEADER_BYTES..]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_save_leaves_the_record_before_it() {
        let file = tempfile::tempfile().unwrap();
        let reopen = || RecordFile::open(file.try_clone().unwrap());
        let mut record = reopen().unwrap();
        record.save(b"old").unwrap();
        record.save(b"new").unwrap();
        assert_eq!(reopen().unwrap().newest(), b"new");
        file.write_all_at(b"?", HEADER_BYTES as u64).unwrap();
        assert_eq!(reopen().unwrap().newest(), b"old");
        file.write_all_at(b"?", (PLACE_BYTES + HEADER_BYTES) as u64).unwrap();
        assert!(reopen().is_err(), "losing both must not quietly lift the fence");
    }
}
