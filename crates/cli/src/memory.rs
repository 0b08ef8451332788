//! Keeps a node's memory near what its cache holds, and has the cache give way when the machine is short.
//!
//! See `journal/decisions/node-cache.md`.

use std::time::Duration;

use allmend_env::{sleep, timeout};
use allmend_fs::Fs;

/// The machine is short of memory while less than this part of it is available.
const SPARE_SHARE: u64 = 16;

/// How often that is checked, while there is a cache to give up.
const CHECK_EVERY: Duration = Duration::from_secs(1);

/// A steady stream has used its freed buffers again after this long.
const REUSE: Duration = Duration::from_millis(50);

/// Runs for as long as `fs` is mounted.
pub async fn tend(fs: &Fs) -> ! {
    // The allocator uses freed memory again only for pieces of about the same size, and by default returns only whole huge
    // pages, each of which some inode holds on to. So after a change of load a node would keep twice its cache.
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, 64);
    loop {
        let has_turned_over = match fs.can_give_up_bytes() {
            true => timeout(CHECK_EVERY, fs.cache_turned_over()).await.is_ok(),
            false => {
                fs.cache_turned_over().await;
                true
            }
        };
        let is_short = std::fs::read_to_string("/proc/meminfo").ok().and_then(|it| is_short(&it));
        fs.note_memory(is_short.unwrap_or(false));
        if has_turned_over {
            sleep(REUSE).await;
            mimalloc::collect(true);
        }
    }
}

fn is_short(meminfo: &str) -> Option<bool> {
    let kib = |name| {
        meminfo
            .lines()
            .find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse::<u64>().ok())
    };
    Some(kib("MemAvailable:")? < kib("MemTotal:")? / SPARE_SHARE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_short_by_what_is_available_and_not_by_what_is_free() {
        let meminfo =
            |available| format!("MemTotal:   1600 kB\nMemFree:   1 kB\nMemAvailable:   {available} kB\n");
        assert_eq!([99, 100].map(|kib| is_short(&meminfo(kib))), [Some(true), Some(false)]);
        assert_eq!(is_short("MemTotal: 1600 kB\n"), None);
    }
}
