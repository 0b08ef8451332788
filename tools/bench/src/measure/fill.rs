//! Filling the volume, and filling journals, from several nodes at once.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use rustix::fs::{FallocateFlags, XattrFlags, fallocate, fsetxattr, getxattr, statvfs};
use serde_json::Value;

/// A large attribute is rewritten on each of these files in turn, so a replay has about 32 MiB to write
/// home: as much as a node with ordinary checkpoints can leave.
const FILES: usize = 512;
const VALUE_BYTES: usize = 60_000;

/// The journal's fill is read after so many writes, which are committed by then.
const BATCH: usize = 8;

/// A replay does not count the padding between commits.
const PADDING_BYTES: u64 = 1 << 20;

fn on_each<'a, T: Send>(
    mounts: impl Iterator<Item = &'a PathBuf>,
    work: impl Fn(&Path) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    thread::scope(|scope| {
        let threads: Vec<_> = mounts.map(|mount| scope.spawn(|| work(mount))).collect();
        threads.into_iter().map(|thread| thread.join().expect("filling does not panic")).collect()
    })
}

/// A name in the volume's root that only this mount uses.
fn own_name(mount: &Path, purpose: &str) -> PathBuf {
    mount.join(mount.file_name().unwrap_or_default()).with_extension(purpose)
}

/// Preallocates until so much of the volume is used.
pub fn volume(mounts: &[PathBuf], percent: u64) -> Result<()> {
    let space = statvfs(&mounts[0])?;
    let blocks = space.f_bavail.saturating_sub(space.f_blocks * (100 - percent) / 100);
    let share_bytes = blocks / mounts.len() as u64 * space.f_frsize;
    let fill = |mount: &Path| {
        Ok(fallocate(File::create(own_name(mount, "filler"))?, FallocateFlags::empty(), 0, share_bytes)?)
    };
    on_each(mounts.iter(), fill).map(drop).context("cannot fill the volume")
}

/// Fills the journals of nodes that put off their checkpoints, at an even pace until `due`. Returns the
/// fewest bytes that a replay of one should then find.
pub fn journals<'a>(mounts: impl Iterator<Item = &'a PathBuf>, percent: u64, due: Instant) -> Result<u64> {
    let filled = on_each(mounts, |mount| journal(mount, percent, due)).context("cannot fill a journal")?;
    Ok(filled.into_iter().min().unwrap_or(0).saturating_sub(PADDING_BYTES))
}

fn journal(mount: &Path, percent: u64, due: Instant) -> Result<u64> {
    let read = || {
        let mut text = vec![0; 64 << 10];
        let length = getxattr(mount, "user.allmend.stats", &mut text[..])?;
        let stats: Value = serde_json::from_slice(&text[..length])?;
        anyhow::Ok(
            ["capacity_bytes", "used_bytes", "checkpoints"]
                .map(|n| stats["journal"][n].as_u64().unwrap_or(0)),
        )
    };
    let directory = own_name(mount, "journal-filler");
    fs::create_dir_all(&directory)?;
    let files =
        (0..FILES).map(|n| File::create(directory.join(n.to_string()))).collect::<Result<Vec<_>, _>>()?;
    let (began, [capacity_bytes, first_bytes, checkpoints]) = (Instant::now(), read()?);
    let (wanted_bytes, mut used_bytes) = (capacity_bytes * percent / 100, first_bytes);
    for batch in files.chunks(BATCH).cycle() {
        if used_bytes >= wanted_bytes {
            break;
        }
        let done = (used_bytes - first_bytes) as f64 / (wanted_bytes - first_bytes) as f64;
        thread::sleep(due.saturating_duration_since(began).mul_f64(done).saturating_sub(began.elapsed()));
        batch.iter().try_for_each(|file| fsetxattr(file, "user.fill", &noise(), XattrFlags::empty()))?;
        batch[BATCH - 1].sync_all()?;
        let [_, now_bytes, now_checkpoints] = read()?;
        ensure!(now_checkpoints == checkpoints, "the node emptied its journal: ask for less");
        used_bytes = now_bytes;
    }
    Ok(wanted_bytes)
}

/// Bytes that differ throughout from those of any earlier call, since a commit holds only what has changed.
fn noise() -> Vec<u8> {
    let seed = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64 | 1;
    let words =
        (1..=VALUE_BYTES as u64 / 8).map(|n| n.wrapping_mul(seed).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    words.flat_map(u64::to_le_bytes).collect()
}
