# link said ENOENT of a file that has a name

**Fixed in part.**

## How it showed

Seed 70005828 of `--syscalls`. A `link` has found its source, and a rename on the same node replaces that name. Another node has given the file a further name during that rename, by a link
or a rename of its own. The `link` says `ENOENT`, as it rightly would without that name. Nothing is changed.

## Cause

After the rename `fuse_entry_unlinked` takes one off the count of links that the kernel had looked up, and `vfs_link` refuses a count of zero without sending a request.

## Fix

A rename that has replaced a file learns how many names that has left. If it has any, the node stores one more than that in the kernel's inode, by a `stat` of its own, before it answers. Until the renaming thread has run,
the kernel is made to discard every other reply about that inode. No program is shown the larger count.

An ordinary user's node can reach only open files in that way. The node gives up after 5 s, or when other replies have crossed its own 20 times.

An independent tester found the same after `link` and `unlink` on one node, with a `linkat` of the open file. So an `unlink` does likewise if the file is open by that name.
At first it did not for an `O_PATH` descriptor, whose count was stored only at a later lookup. That missed a `linkat` that overlapped the `unlink`, so now every `unlink` that leaves a name does it.
Done naively, that took 44 ms where it had taken 0.6 ms, since the store waits for the last timeout to end. So the node first looks at the kernel's count, and stores none if that is two or more.

What is left is a name that comes during an `unlink` which the directory's owner makes, of a file that is not open. To learn of it, each removal in a shared directory would fetch the file's lock. A `link` by path that races the `unlink` of its source may rightly say `ENOENT`.
Nothing is stored in the root of a mount without file handles, unless the caller has the file open. A second tester showed that the node's `stat` then waited 5 s for the call itself (`the_removal_of_an_open_link_in_the_root_does_not_wait_for_itself`).

## Test

`a_file_whose_name_was_replaced_as_it_got_another_can_be_linked_to` and `an_open_file_whose_name_was_removed_as_it_got_another_can_be_linked_to`, in `tests/coherence/renaming.rs`. The simulator no longer excuses the refusal.
`so_can_one_that_only_a_path_descriptor_holds` is for the later count.

## Cost

A rename that replaces a file, or an `unlink` of an open one, reads that file's attributes once more, and any removal that leaves a name looks at the kernel's inode, on another thread.

| Milliseconds, in a test build | Stored at a later lookup | Always stored | Stored if below two (chosen) |
|---|--:|--:|--:|
| `stat` and `unlink` of one of two names | 0.6 | 44 | 0.6 |
| Publishing by create, `link` and `unlink` | 1.6 | 45 | 46 |

So a node publishes only 22 files a second in one directory in that way. The fix was once undone for this, and then restored: a right answer comes before speed.
