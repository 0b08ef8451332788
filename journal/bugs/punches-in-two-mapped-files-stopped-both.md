# Punches in two mapped files stopped both for 10 s

**Fixed.**

## How it showed

Found by an independent tester, with no fault. Three jobs on each of two nodes mapped two files, and punched them and loaded from them at random. All six stood still for 10 to 14 s.

## Cause

A node keeps a file's lock until a thread that has punched it is heard from. That thread had left its call and faulted in the other file, on a page that another thread had asked for. So it sent no request, and seemed still to be clearing pages. The other node was in the mirror state.

## Fix

A thread that `/proc` shows asleep outside any system call is overtaken, like one that waits for something else than a page (`callers::may_wait_for_page`). That takes about a second.
A second tester got the same stall with `sendfile` in place of the fault. So a thread is also overtaken if its stack shows that it is not clearing the page that it waits for. Only root's node on the host may read stacks; any other can still wait the 10 s, by reading. With the second test on nodes without `CAP_SYS_PTRACE`, none of 12 runs did. Such a node now also [waits for the inode's lock](a-sleeping-truncator-erased-a-store.md).

## Test

`punches_and_faults_in_two_files_do_not_stop_two_nodes` and `nor_do_punches_and_sendfiles`, in `cli/tests/mapping.rs`.
