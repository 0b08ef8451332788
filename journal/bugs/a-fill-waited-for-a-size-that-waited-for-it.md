# A fill waited ten seconds for a smaller size, which the kernel could not take until the fill had ended

**Ended:** `FALLOC_FL_ZERO_RANGE` is now [always refused](../decisions/no-zero-range.md).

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

That left a range which ends in the file's last page, when a fault or a `splice` has locked that very page. It came once in 21,000 calls of the load above. Two things narrow it:

- A truncate lowers the size of the file's other names that are open for writing, as it does on other nodes. So the size is too large only if the two calls overlap. An append through such a name had also gone by the old size.
- The allocation looks for such a fill, and fails, since the kernel then clears nothing. It says `EOPNOTSUPP` before it has changed anything, and `EIO` afterwards.

A read could still lock the page between that look and the kernel's. Three rules for the refusal were weighed:

| Refuse it | Stall | Cost |
|---|---|---|
| Always, as NFS does | None | Programs that use it today break. Not built. |
| Whenever the kernel's size is too large | None | It hits one program that cuts a mapped file through one mount and then zeroes it through another, since such a truncate cannot wait for other nodes. For two names on one node, the truncate had to lower the other name first. Built in "Refuse to zero the last page only beside a truncate, and never stall", and its own test failed. |
| Whenever it is too large and another thread has asked for pages since the file was opened | 0.5 s, for the first such read | Chosen (`cache/zeroing.rs`). |

After a refusal the node lowers the size, so that the next try succeeds.

## Why there is no fix for the rest

`fuse_file_fallocate` sets the flag before it sends the request, and after a success clears it only once it has had the page. Only the reply to a `SETATTR` could lower the size meanwhile, and that call needs the inode's lock, which the allocation has.
To fill the page would let `splice` hand out zeros from past the end. So one of the two calls must fail. If the first reader locks the page between our look and the kernel's, that is the read, after half a second.

## Test

`exactness::sizes::zeroing_a_range_does_not_wait_for_a_read_ahead_that_waits_for_a_smaller_size`, and
`a_truncate_does_not_wait_for_a_thread_that_sleeps_on_a_page_which_waits_for_the_truncate` in `crates/fuse/src/cache/size/tests.rs`.
Also `zeroing_a_range_does_not_wait_for_a_fill_of_the_last_page` and `an_append_goes_by_the_size_that_the_file_has_been_cut_to_through_another_name`, in `exactness`.
`zeroing_the_last_page_…` and `a_first_read_that_begins_as_the_zeroing_ends…` there aim the rest. `such_a_read_succeeds` is expected to fail.

## Cost

Those errors. A truncate waits up to a second for the node's own `stat` of each other name that is open for writing, unless the file has pages or can be mapped for stores.
