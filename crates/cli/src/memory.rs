//! Keeps a node's memory near what its cache holds, and has the cache give way when the machine or its control group is short.
//!
//! See `journal/decisions/node-cache.md`.

use std::path::Path;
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
        let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        fs.note_memory(is_short.unwrap_or(false) || is_any_group_short(&groups, "/sys/fs/cgroup".as_ref()));
        if has_turned_over {
            sleep(REUSE).await;
            mimalloc::collect(true);
        }
    }
}

fn field(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
}

fn is_short(meminfo: &str) -> Option<bool> {
    Some(field(meminfo, "MemAvailable:")? < field(meminfo, "MemTotal:")? / SPARE_SHARE)
}

/// The same for the `groups` that `/proc` lists, and those above them. A container may have its own at the `top`.
fn is_any_group_short(groups: &str, top: &Path) -> bool {
    groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/")).any(|(controller, group)| {
        let (limit, usage, prefix) = match controller {
            "" => ("memory.max", "memory.current", ""),
            "memory" => ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),
            _ => return false,
        };
        let is_short = |group: &Path| {
            let read = |name| std::fs::read_to_string(top.join(controller).join(group).join(name)).ok();
            let (limit, usage) = (field(&read(limit)?, "")?, field(&read(usage)?, "")?);
            let excess = usage.checked_sub(limit - limit / SPARE_SHARE)?;
            let stat = read("memory.stat")?;
            let pages = |list| field(&stat, &format!("{prefix}{list}_file "));
            Some(excess > pages("active")? + pages("inactive")?)
        };
        Path::new(group).ancestors().any(|group| is_short(group) == Some(true))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_control_group_is_short_by_a_limit_above_it_and_not_by_its_page_cache() {
        let top = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(top.path().join("pod/node")).unwrap();
        let put = |name, text: &str| std::fs::write(top.path().join("pod").join(name), text).unwrap();
        put("node/memory.max", "max\n");
        put("memory.max", "1600\n");
        put("memory.current", "1590\n");
        let is_short = |cached| {
            put("memory.stat", &format!("inactive_file {cached}\nactive_file 10\n"));
            is_any_group_short("0::/pod/node\n", top.path())
        };
        assert_eq!([79, 80].map(is_short), [true, false]);
    }

    #[test]
    fn memory_is_short_by_what_is_available_and_not_by_what_is_free() {
        let meminfo =
            |available| format!("MemTotal:   1600 kB\nMemFree:   1 kB\nMemAvailable:   {available} kB\n");
        assert_eq!([99, 100].map(|kib| is_short(&meminfo(kib))), [Some(true), Some(false)]);
        assert_eq!(is_short("MemTotal: 1600 kB\n"), None);
    }
}
