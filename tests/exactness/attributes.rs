//! `stat` shows only what the file has been, and nothing older than a change that has returned.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use super::rig::{beside, judge, tries};
use crate::common::{Farm, wait_until};

fn set_version(file: &File, version: u64) {
    file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(version)).unwrap();
    file.sync_all().unwrap();
}

#[test]
fn threads_that_stat_at_once_never_see_a_time_that_has_been_replaced() {
    const BATCH: usize = 100;
    judge(2, |rig| {
        let writer = File::create(rig.path(0, "file")).unwrap();
        set_version(&writer, 1);
        let (path, confirmed) = (rig.path(1, "file"), AtomicU64::new(1));
        let reader = File::open(&path).unwrap();
        let look = |thread| {
            for _ in 0..BATCH {
                let oldest = confirmed.load(SeqCst);
                let stat = if thread < 4 { reader.metadata() } else { fs::metadata(&path) };
                let seen = stat.unwrap().mtime() as u64;
                if !(oldest..=confirmed.load(SeqCst) + 1).contains(&seen) {
                    rig.check(false, || format!("a time {} versions old", oldest as i64 - seen as i64));
                }
            }
            rig.count_right(BATCH);
        };
        beside(6, look, || {
            while rig.answers() < tries(0, 147_000_000) || confirmed.load(SeqCst) < tries(200, 30_000) as u64
            {
                set_version(&writer, confirmed.load(SeqCst) + 1);
                // A kernel may be allowed to cache only what has stood for a while.
                if confirmed.fetch_add(1, SeqCst).is_multiple_of(50) {
                    std::thread::sleep(Duration::from_millis(300));
                }
            }
        });
    });
}

/// A lookup cannot wait long for a file, because it holds up its directory. Whatever it answers instead must not show.
#[test]
fn nothing_made_up_shows_while_a_file_is_withheld() {
    let farm = Farm::new(2);
    let (holder, path) = (farm.node(0), farm.path(1, "file"));
    fs::write(farm.path(0, "file"), [1; 2000]).unwrap();
    let writer = File::open(farm.path(0, "file")).unwrap();
    set_version(&writer, 1);
    let reader = File::open(&path).unwrap();
    let begun = AtomicU64::new(1);
    let wrong = std::sync::Mutex::new(std::collections::BTreeSet::new());
    let look = |thread| {
        // `AT_STATX_DONT_SYNC` may give what is old, but not what never was.
        let flags = rustix::fs::AtFlags::EMPTY_PATH | rustix::fs::AtFlags::STATX_DONT_SYNC;
        let wanted = rustix::fs::StatxFlags::BASIC_STATS;
        let stat = match thread {
            0 => rustix::fs::statx(&reader, "", flags, wanted),
            1 => rustix::fs::statx(&reader, "", rustix::fs::AtFlags::EMPTY_PATH, wanted),
            2 => rustix::fs::statx(rustix::fs::CWD, &path, rustix::fs::AtFlags::empty(), wanted),
            _ => {
                rustix::fs::open(&path, rustix::fs::OFlags::PATH, 0.into()).unwrap();
                return;
            }
        };
        let stat = stat.unwrap();
        let seen = (stat.stx_size, stat.stx_nlink, stat.stx_mode & 0o600, stat.stx_mtime.tv_sec as u64);
        if !matches!(seen, (2000, 1, 0o600, version) if (1..=begun.load(SeqCst)).contains(&version)) {
            wrong.lock().unwrap().insert((thread, seen));
        }
    };
    beside(4, look, || {
        for round in 0..tries(2, 60) {
            holder.set_failpoints("fs.commit.before hold");
            std::thread::scope(|scope| {
                scope.spawn(|| set_version(&writer, begun.fetch_add(1, SeqCst) + 1));
                let holds = || holder.log().matches("failpoint fs.commit.before").count();
                wait_until("the change to have the lock", || holds() > round);
                // Longer than a name stays valid. Nothing shows whether a lookup will give up or wait on.
                std::thread::sleep(Duration::from_secs(1));
                holder.set_failpoints("");
            });
        }
    });
    assert_eq!(*wrong.lock().unwrap(), [].into(), "the thread, and its size, links, mode and time");
    drop((writer, reader));
    farm.finish();
}
