# A fill waited ten seconds for a smaller size, which the kernel could not take until the fill had ended

Open for a file's last page beside `FALLOC_FL_ZERO_RANGE`.

## How it showed

One program changed a file at random, through two names or on several nodes, while others read it by mappings and `sendfile`. Every ten or twenty seconds all of them stood still for eleven,
and the node logged that "the kernel has not taken its size". In the simulator, one seed in some thousands ended a `splice` with `EIO` in that way.

## Cause

A page that reaches past the end is not filled while the kernel's size is too large, and the kernel takes no size during a truncate or an allocation (`FUSE_I_SIZE_UNSTABLE`).

- `FALLOC_FL_ZERO_RANGE` goes on, after its reply, to clear the pages of its range. It slept on one that belonged to a read-ahead, which reached past the end.
- In the simulator, a late writer raised the size again behind the `stat` that had lowered it. That thread slept on the page, and a truncate waited for the thread.

## Fix

A read-ahead that has waited half a second for a size fails. No caller sees that, and the kernel asks again for single pages.
A fill that needs a smaller size lets a truncate go ahead of the threads that are asleep. And unless the file can be mapped for stores, zeros may be filled where such a thread would clear them.

## What was tried

Left: the range ends in the file's last page, and a fault or a `splice` locks that very page first. Nothing can lower the size then: the flag is set before the request is sent, and cleared after the page has been waited for.
To fill the page would let `splice` hand out zeros from past the end. So that fill still fails after ten seconds, and the kernel may try twice.
The load above now met that once in 21,000 calls, where it had stalled about once in 1,100.

## Test

`exactness::sizes::zeroing_a_range_does_not_wait_for_a_read_ahead_that_waits_for_a_smaller_size`, and
`a_truncate_does_not_wait_for_a_thread_that_sleeps_on_a_page_which_waits_for_the_truncate` in `crates/fuse/src/cache/size/tests.rs`.
`zeroing_a_range_does_not_wait_for_a_fill_of_the_last_page`, in `exactness::sizes`, is expected to fail.
