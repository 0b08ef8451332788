//! Finding the threads that wait on a futex in a file of ours. Such a wait sends no request.

use std::collections::BTreeSet;

use super::dialects::has_short_words;
use super::syscall::{Memory, maps, parse_registers, shared_mapping};
use crate::looks::{numbers_in, read};
use crate::mountpoint::Connection;

/// `restart_syscall`, `futex` and `futex_time64`, on i386 and on Arm.
const CALLS_OF_32_BITS: [libc::c_long; 3] = [0, 240, 422];

/// From Linux 6.7.
const SYS_FUTEX_WAIT: libc::c_long = 455;

/// `FUTEX_WAITV_MAX`, and the size of a `futex_waitv`.
const VECTOR_MAX: u64 = 128;
const ENTRY_BYTES: usize = 24;

/// See [`Callers::futex_waits`](allmend_fuse::Callers::futex_waits).
pub fn waits(connection: Connection) -> BTreeSet<(u64, u64)> {
    let mut waits = BTreeSet::new();
    for process in numbers_in("/proc") {
        let mut mappings = None;
        for thread in numbers_in(&format!("/proc/{process}/task")) {
            for address in awaited_by(thread).unwrap_or_default() {
                let ours =
                    || Vec::from_iter(maps(thread).lines().flat_map(|it| shared_mapping(it, connection)));
                waits.extend(mappings.get_or_insert_with(ours).iter().find_map(|it| it.place_of(address)));
            }
        }
    }
    waits
}

/// The addresses of the futexes on which `thread` sleeps, but for those that are private to its process.
fn awaited_by(thread: u32) -> Option<Vec<u64>> {
    let ((number, [address, second, _, fourth, ..]), _) =
        parse_registers(str::from_utf8(&read(thread, "syscall")?).ok()?)?;
    let if_shared = |address, flags: u64| (flags & libc::FUTEX_PRIVATE_FLAG as u64 == 0).then_some(address);
    let flags = match number {
        // After a stop, a timed wait goes on with its old arguments. So may a sleep, but a needless wake-up does no harm.
        libc::SYS_futex | libc::SYS_restart_syscall => second,
        SYS_FUTEX_WAIT => fourth,
        libc::SYS_futex_waitv => {
            let vector = Memory::of(thread).read(address, second.min(VECTOR_MAX) as usize * ENTRY_BYTES)?;
            let words = Vec::from_iter(vector.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word)));
            return Some(
                words.as_chunks().0.iter().filter_map(|&[_, at, flags]| if_shared(at, flags)).collect(),
            );
        }
        _ if CALLS_OF_32_BITS.contains(&number) && has_short_words(thread) => second,
        _ => return None,
    };
    Some(vec![if_shared(address, flags)?])
}
