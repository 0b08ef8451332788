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
It does not for an `O_PATH` descriptor, since removing a tree of hard links would then wait at each. But a `linkat` looks its new name up before `vfs_link` reads the count.
So an inode that the kernel has not forgotten after the `unlink` gets its count during that lookup, or after 0.1 s (`calls/recounts.rs`). That misses a `linkat` that overlaps the `unlink`,
and a name that came during an `unlink` which the directory's owner made. A `link` by path that races the `unlink` of its source may rightly say `ENOENT`.
Nothing is stored in the root of a mount without file handles, unless the caller has the file open. A second tester showed that the node's `stat` then waited 5 s for the call itself (`the_removal_of_an_open_link_in_the_root_does_not_wait_for_itself`).

## What was tried

To store the count before every `unlink` that leaves a name returns. That closed the race, but the store must wait for the inode's last timeout to end, with the directory locked. A second version first looked at the kernel's count.

| Milliseconds, in a test build | As it is | Always stored | Stored if below two |
|---|--:|--:|--:|
| `stat` and `unlink` of one of two names | 0.6 | 44 | 0.6 |
| Publishing by create, `link` and `unlink` | 1.6 | 45 | 46 |

Both were undone. They let a node publish only 22 files a second in a directory, to prevent a false error that no run has shown.

## Test

`a_file_whose_name_was_replaced_as_it_got_another_can_be_linked_to` and `an_open_file_whose_name_was_removed_as_it_got_another_can_be_linked_to`, in `tests/coherence/renaming.rs`. The simulator no longer excuses the refusal.
`so_can_one_that_only_a_path_descriptor_holds` is for the later count. `even_by_a_call_that_has_sent_its_last_request_before_the_removal_ends` is expected to fail: it has the assertion that went with the undone fix.

## Cost

A rename that replaces a file, or an `unlink` of an open one, reads that file's attributes once more, and makes a `stat` if it has another name.

## The second attempt

Speed is no reason to undo a fix, so `73077f50` stored the count before every such `unlink` again. That made an ordinary program fail: `git` publishes each object by `link` and `unlink`,
and `git_commits_on_one_node_and_passes_its_own_fsck_on_another` ran out of time in every run, with 46 ms for each of 1,157 objects.

The time is the wait for the inode's last timeout. Without that wait a `stat` on another thread could show old attributes, and the node hears of no `O_PATH` descriptor by which to spare other files.
So the new bug could not be mended. It stalls plain use, where the old one is a false error in a race, and the fix was undone again.
