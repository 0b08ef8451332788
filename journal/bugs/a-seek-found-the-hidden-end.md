# A seek on a node that was leaving found an end at 2^62

**Fixed.** The last part went with the ends that were [hidden for a successor](a-false-end-between-two-nodes.md).

## How it showed

In the check of the promises, `lseek(SEEK_END)` once returned 2^62 on a node that had just been sent `SIGTERM`. In 20 aimed leaves, 4 of 120 seekers saw it. No data was lost: a write there gets `ENOTCONN`.
An independent tester then saw the same as a node was killed, in 5 of 47 kills beside seekers on a busy processor.

## Cause

A node that leaves [raises the sizes of its open files](old-end-shows-after-a-leave.md), so that `sendfile` finds no old end. It did so as soon as its last reply had been sent. But a seek reads the kernel's size only when its thread next runs.
After a kill the watchdog raises the sizes, and it knew of no seek.

## Fix

The node first waits for the seeks that it has answered, as it does before any other raise that they must not see.

It also posts each such seek on the board that it shares with the watchdog, until its thread has run. The watchdog drops a file's pages at once, but waits for that thread before it raises the size. Other files do not wait.

At first it waited 0.2 s for each seek from outside the node's PID namespace, however old. An independent tester showed that a few hundred of those left the old end for good. They now share one wait ([old_seeks_from_outside.py]).

## Cost

Until that thread has run, reads on the dead mount wait at the [read gate](../decisions/read-gate.md). Without one, `sendfile` finds the file's old end. That is usually some milliseconds, and 0.2 s for a caller from outside the node's PID namespace.

## A seek that needs no request

Until there was the gate, the watchdog waited for 10 s at most, or a starved thread would have left `sendfile` the old end for ever. It now has no limit.
By reading, a seek that needs no request could see 2^62 too, if its thread lost the processor between the kernel's look at the timeout and its look at the size. The node never hears of that seek.
It takes a kernel that preempts itself, or a stalled virtual processor, and nobody has seen it.

But such a seek has the inode's lock (`fuse_file_llseek`). So the size is now raised only once the attributes have expired and that lock has been had.

| Way to the lock | Outcome |
|---|---|
| A seek of the node's own | Not built. It needs an `open`, which a dead node cannot answer. |
| `FUSE_NOTIFY_DELETE` with a wrong child | Not built. It needs a name, and drops the dentry. |
| **To invalidate an entry *in the file*** | Chosen. `fuse_reverse_inval_entry` locks the inode before it sees that this is no directory. |

A patch for 6.19 moved that lock behind the check, so 7.3 was expected to fail the test, and passes it. Which releases between lack the lock is not known, so a probe finds out.
Where it is missing, a mount that ends raises no size, and its gate stays shut: reads say `EPERM` there, and not `ENOTCONN`. A mount that waits for a successor hides none.
The probe gave its thread 0.1 s to reach the notification, which a busy machine could have missed, and now gives it 5 s.

The lock may also be held by a call that never ends. Behind the gate reads then wait, and fail after 5 s. Without a gate they find the old end meanwhile, as they do whenever such a node is paused. At first the watchdog therefore waited only if there was one, which let any killed node without it show 2^62.
A node that leaves waits 25 s for such a call, and then stops as in a crash. At first it did so also for an append whose last piece never comes, which `a_node_leaves_though_the_rest_of_an_append_is_in_memory_that_never_comes` showed.
An append that is seen between its pieces has the lock itself, so no seek has, and the node does not wait.

## Test

`no_end_is_hidden_while_a_seek_could_be_about_to_read_it` has a write keep the lock in the seek's place, for a kill and for a leave. It fails without the wait. In `nor_on_a_node_that_has_no_read_gate` and `where_no_seek_can_be_waited_for_…`, a preloaded library takes the gate or the lock away.

`while_a_node_leaves_no_seek_finds_the_size_that_hides_the_end` and `as_a_node_is_killed_no_seek_finds_the_size_that_hides_the_end`, in `tests/coherence/stale_pages.rs`. Without its fix the first failed in 2 of 3 runs.
[seek_as_its_node_is_killed.py](../../tests/known-bugs/bytes/seek_as_its_node_is_killed.py) failed with seekers that are starved, while there was that limit.
