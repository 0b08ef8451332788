# On Linux 6.12, a write outlasted the kill of its node

Fixed. It took `--writable-mappings`.

## How it showed

In a guest with Debian's 6.12, `stores_become_durable_while_another_node_has_yet_to_hear_that_their_file_has_grown` hung once. Its node was killed about nine seconds after the other had mounted, and its `pwrite` was still waiting three minutes later.

## A wrong guess

That kernel writes back copies of pages, so the node waits for them by a read of its own, which takes the inode's lock. The held write has that lock, and no signal ends the wait.
But a trial with 57 such reads showed that the watchdog fails the write, and all of them end. And the test passed 26 times in a row, in two seconds each.

## Cause

Nine seconds are three times the limit for taking a witness. So that run probably had a program whose [`splice` still copied](../decisions/witnesses-of-dropped-pages.md#kernels-whose-splice-copies), and waited for the node each time. With `e0fb3075` on 6.12, a kill during an `msync` hung at the first try:

| Thread | Asleep in |
|---|---|
| The node's own call | `fuse_direct_io`, below `splice_file_to_pipe`, which has the pipe's lock |
| The node's first thread | `pipe_release`, below `do_exit`, for that lock |
| The watchdog | `sigtimedwait`, for a signal that is sent only when that thread has closed its files |

The thread that waits had a table of descriptors of its own, but the pipe was in the node's too. Today's `splice` still waits for the node if the page has gone, for the moment that its refusal takes.

## Fix

It fills a pipe that only its own thread has, and then moves the pages on without waiting. To have the watchdog look for an exiting node was not built: that would not help if both are killed.

## Test

`a_node_that_is_killed_with_its_watchdog_exits_though_it_is_looking_for_a_lost_page`. Without the fix it fails on 6.12, and passes on the tests' 7.3.0, where that was not traced. The first test is on the guests' list again.

## Cost

One more pipe and one more `splice` for up to 64 pages. It was not measured.
