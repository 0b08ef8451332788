//! Killing whoever has mapped pages that nothing can drop any more.
//!
//! No request tells of a mapping, and any process may have inherited one. So all are looked at, each by itself, since a look can
//! wait for another file system. One that starts meanwhile may have inherited it too, and is looked at in the next round.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use allmend_env::{now, sleep};
use futures::future::join_all;
use rustix::fs::{Mode, OFlags};

use super::holders::{live_thread_of, mappings_of};
use super::killing::Targets;
use crate::device::own_calls::inode_of;
use crate::looks::{insist, numbers_in};
use crate::mountpoint::Connection;
use crate::rejoin::processes::{Process, has_ended};
use crate::threads::spawn_blocking;

/// A busy machine starts processes for ever.
const ROUNDS_MAX: usize = 16;

/// A process that has not ended by then sleeps in the kernel, or cannot be killed.
const ENDING_MAX: Duration = Duration::from_millis(100);

/// Kills the processes that have mapped one of these `inodes` of the mount with this `connection`.
pub async fn end_mappers(connection: Connection, inodes: HashSet<u64>) {
    let (inodes, mut seen, mut killed) = (Arc::new(inodes), HashSet::new(), Vec::new());
    for _ in 0..if inodes.is_empty() { 0 } else { ROUNDS_MAX } {
        let end = |process| {
            let inodes = inodes.clone();
            spawn_blocking(move || end_if_mapper(process, connection, &inodes))
        };
        let outcomes = join_all(numbers_in("/proc").filter(|process| seen.insert(*process)).map(end)).await;
        if outcomes.is_empty() {
            break;
        }
        killed.extend(outcomes.into_iter().flatten().flatten());
    }
    // They can load until they have ended.
    let began = now();
    while !killed.iter().all(|id| has_ended(*id)) && began.elapsed() < ENDING_MAX {
        sleep(ENDING_MAX / 100).await;
    }
}

fn end_if_mapper(process: u32, connection: Connection, inodes: &HashSet<u64>) -> Option<u32> {
    Process::of(process).filter(|it| !it.is_kernels && !it.is_ours && it.id != std::process::id())?;
    let thread = live_thread_of(process);
    // One that has been moved or split since the list was read is in doubt.
    let is_at_risk = |addresses| inode_mapped_at(thread, addresses).is_none_or(|it| inodes.contains(&it));
    mappings_of(thread, connection).into_iter().any(|(addresses, _)| is_at_risk(addresses)).then_some(())?;
    tracing::warn!(
        "process {process} is killed: after `umount -f` it has mapped a file whose pages cannot be dropped"
    );
    Targets { processes: [process].into(), ..Targets::default() }.kill_alone();
    Some(process)
}

/// A file can have several inodes, which its number does not tell apart. This sends no request.
#[allow(unsafe_code)]
fn inode_mapped_at(thread: u32, addresses: std::ops::Range<u64>) -> Option<u64> {
    let link = format!("/proc/{thread}/map_files/{:x}-{:x}", addresses.start, addresses.end);
    let look = || Ok(inode_of(&rustix::fs::open(&link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?));
    // SAFETY: it closes what it opens, and uses nothing else.
    Some(unsafe { insist(look) }??.0)
}
