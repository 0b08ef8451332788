//! A thin store in a directory: the disk's chunks are dealt round to a set of sparse files.
//!
//! Striping does three things. No file outgrows ext4's 16 TiB; writers seldom meet on the kernel's lock
//! for one file; and a heartbeat's sync carries only a share of other initiators' bulk data.

use std::fs::{self, File, OpenOptions, Permissions, TryLockError};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustix::fs::{FallocateFlags, fallocate, fstatfs};
use serde::{Deserialize, Serialize};

use super::record::RecordFile;
use super::syncer::Syncer;
use super::{CHUNK_BYTES, Store, Syncs};
use crate::{SECTOR, held};

const FILE_BYTES_MAX: u64 = 8 << 40;
const CAPACITY_BYTES_MAX: u64 = 16 << 50;
/// How many files a new disk gets. Both numbers are primes, so that no regular stride falls on one file. On
/// a real disk there are few, so that more writes share each sync.
const STRIPES_IN_MEMORY: u64 = 251;
const STRIPES_ON_DISK: u64 = 13;
const TMPFS_MAGIC: u64 = 0x0102_1994;
const LAYOUT_FILE: &str = "disk.json";
const RECORD_FILE: &str = "reservations";

/// What is decided when the disk is made. Only the capacity can change.
#[derive(Serialize, Deserialize)]
struct Layout {
    capacity_bytes: u64,
    stripes: u64,
    /// A secret. It is all by which a node tells this disk from whoever takes its port while it is down.
    serial: u64,
}

struct Stripe {
    file: Arc<File>,
    /// None in memory, where there is nothing to sync to.
    syncer: Option<Syncer>,
}

pub(crate) struct FileStore {
    layout: Layout,
    stripes: Vec<Stripe>,
    record: Mutex<RecordFile>,
    /// Locked for as long as the store is open.
    _directory: File,
}

impl FileStore {
    /// Opens the disk in `dir`, enlarging it to the given size, or makes one.
    pub fn open(dir: &Path, capacity_bytes: Option<u64>) -> io::Result<FileStore> {
        fs::create_dir_all(dir)?;
        let directory = lock(dir)?;
        let in_memory = fstatfs(&directory)?.f_type as u64 == TMPFS_MAGIC;
        let layout = match fs::read(dir.join(LAYOUT_FILE)) {
            Ok(text) => {
                // An older release left it readable. Only the file's owner can mend that.
                let _ = fs::set_permissions(dir.join(LAYOUT_FILE), Permissions::from_mode(0o600));
                Layout::read(&text)?.enlarge(dir, capacity_bytes)?
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Layout::make(dir, capacity_bytes, in_memory)?
            }
            Err(error) => return Err(error),
        };
        let stripe = |index| {
            let file = Arc::new(open_file(dir, &stripe_name(index))?);
            let syncer = (!in_memory).then(|| Syncer::start(file.clone())).transpose()?;
            Ok(Stripe { file, syncer })
        };
        let stripes = (0..layout.stripes).map(stripe).collect::<io::Result<_>>()?;
        let record = Mutex::new(RecordFile::open(open_file(dir, RECORD_FILE)?)?);
        // The files' names must be durable before their contents are said to be, and so must the directory's.
        for ancestor in dir.canonicalize()?.ancestors().filter_map(|path| File::open(path).ok()).skip(1) {
            let _ = ancestor.sync_all();
        }
        directory.sync_all()?;
        Ok(FileStore { layout, stripes, record, _directory: directory })
    }

    fn locate(&self, offset: u64) -> (&Stripe, u64) {
        let (chunk, stripes) = (offset / CHUNK_BYTES, self.layout.stripes);
        (&self.stripes[(chunk % stripes) as usize], chunk / stripes * CHUNK_BYTES + offset % CHUNK_BYTES)
    }

    fn change(&self, offset: u64, change: impl FnOnce(&File, u64) -> io::Result<()>) -> io::Result<()> {
        let (stripe, position) = self.locate(offset);
        let result = change(&stripe.file, position);
        // Even a failure may have changed a part.
        stripe.syncer.iter().for_each(Syncer::note_change);
        result
    }
}

impl Layout {
    fn make(dir: &Path, capacity_bytes: Option<u64>, in_memory: bool) -> io::Result<Layout> {
        let capacity_bytes =
            capacity_bytes.ok_or_else(|| io::Error::other("it holds no disk yet; give a --size"))?;
        if !(SECTOR..=CAPACITY_BYTES_MAX).contains(&capacity_bytes) || !capacity_bytes.is_multiple_of(SECTOR)
        {
            return Err(io::Error::other("give a size that is a multiple of 512 bytes, and at most 16P"));
        }
        let stripes = if in_memory { STRIPES_IN_MEMORY } else { STRIPES_ON_DISK };
        let stripes = stripes.max(capacity_bytes.div_ceil(FILE_BYTES_MAX) | 1);
        let names = (0..stripes).map(stripe_name).chain([RECORD_FILE.to_owned()]);
        let paths: Vec<_> = names.map(|name| dir.join(name)).collect();
        // Empty files are what a crash in here leaves.
        if paths.iter().any(|path| path.metadata().is_ok_and(|file| file.len() > 0)) {
            return Err(missing(LAYOUT_FILE));
        }
        for path in paths {
            OpenOptions::new().append(true).create(true).mode(0o600).open(path)?;
        }
        // The layout comes last: once it is there, a file that is not has been lost.
        File::open(dir)?.sync_all()?;
        Layout { capacity_bytes, stripes, serial: allmend_env::random() }.save(dir)
    }

    fn save(self, dir: &Path) -> io::Result<Layout> {
        let draft = dir.join("disk.json.new");
        // Somebody may have opened a draft that an older release left behind.
        let _ = fs::remove_file(&draft);
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&draft)?;
        file.write_all(&serde_json::to_vec(&self)?)?;
        file.sync_all()?;
        fs::rename(draft, dir.join(LAYOUT_FILE))?;
        File::open(dir)?.sync_all()?;
        Ok(self)
    }

    fn read(text: &[u8]) -> io::Result<Layout> {
        let layout = serde_json::from_slice(text).ok().filter(|layout: &Layout| layout.stripes > 0);
        layout.ok_or_else(|| io::Error::other(format!("{LAYOUT_FILE} is damaged; restore it")))
    }

    fn enlarge(self, dir: &Path, wanted_bytes: Option<u64>) -> io::Result<Layout> {
        let (bytes, most) = (self.capacity_bytes, self.stripes.saturating_mul(FILE_BYTES_MAX));
        match wanted_bytes.filter(|wanted| *wanted != bytes) {
            None => Ok(self),
            Some(wanted) if (bytes..=most).contains(&wanted) && wanted.is_multiple_of(SECTOR) => {
                Layout { capacity_bytes: wanted, ..self }.save(dir)
            }
            Some(_) => Err(io::Error::other(format!(
                "it holds a disk of {bytes} bytes, which can only grow, by whole sectors and to at most {most}; \
                 leave out --size to serve it"
            ))),
        }
    }
}

/// Locks the directory. Two servers on one store would each keep a fence of their own.
fn lock(dir: &Path) -> io::Result<File> {
    let directory = File::open(dir)?;
    // A predecessor that was killed a moment ago may still be on its way out.
    for _ in 0..300 {
        match directory.try_lock() {
            Ok(()) => return Ok(directory),
            Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(10)),
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
    Err(io::Error::other("another process serves this disk; stop it first"))
}

fn stripe_name(index: u64) -> String {
    format!("stripe-{index:04}")
}

/// Never makes the file. A new stripe would read as zeros, and a new record would lift every fence.
fn open_file(dir: &Path, name: &str) -> io::Result<File> {
    match OpenOptions::new().read(true).write(true).open(dir.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Err(missing(name)),
        opened => opened,
    }
}

fn missing(name: &str) -> io::Error {
    io::Error::other(format!("{name} is missing; restore it, or empty the directory to start afresh"))
}

impl Store for FileStore {
    fn capacity_bytes(&self) -> u64 {
        self.layout.capacity_bytes
    }

    fn serial(&self) -> u64 {
        self.layout.serial
    }

    fn syncs_slowly(&self) -> bool {
        self.stripes[0].syncer.is_some()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (stripe, position) = self.locate(offset);
        let mut filled = 0;
        while filled < buffer.len() {
            match stripe.file.read_at(&mut buffer[filled..], position + filled as u64)? {
                0 => break,
                bytes => filled += bytes,
            }
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.change(offset, |file, position| file.write_all_at(data, position))
    }

    fn unmap(&self, range: Range<u64>) -> io::Result<()> {
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        self.change(range.start, |file, position| {
            Ok(fallocate(file, punch, position, range.end - range.start)?)
        })
    }

    fn sync(&self, range: Range<u64>) -> Syncs {
        if !self.syncs_slowly() {
            return Syncs::default();
        }
        let stripes = super::pieces(range, CHUNK_BYTES).take(self.stripes.len());
        Syncs(stripes.filter_map(|piece| self.locate(piece.start).0.syncer.as_ref()?.request()).collect())
    }

    fn load_record(&self) -> Vec<u8> {
        held(self.record.lock()).newest().to_vec()
    }

    fn save_record(&self, record: &[u8]) -> io::Result<()> {
        held(self.record.lock()).save(record)
    }
}
