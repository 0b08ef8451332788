# A killed writer hung behind a read-ahead while the disk was away

## How it showed

One job read a file and another wrote to it, during an outage. Both were killed, and the writer stayed in state D until the disk came back.
`busy_jobs_that_are_killed_in_an_outage_leave_every_node_with_the_same_files` failed now and then for this reason.

## Cause

A read-ahead keeps its pages locked until it is answered. Nobody waits for it, so the kernel sends no `INTERRUPT`, and the node never let it go.
A write or a truncation waits for those pages, and no signal ends that wait.

## Fix

The node watches the sender of every slow `READ` into the page cache. Once that sender is killed or has ended, reaped or not, the request fails.
That harms nobody: whoever needs one of the pages asks for it again. The request also leaves the list of locked pages at once,
since the next reader may fill them. A first attempt left it there, and one run in 340 hung.

## Test

`a_writer_can_be_killed_behind_the_read_ahead_of_a_job_that_has_ended`, in `tests/recovery/killing.rs`.

## Cost

A look at `/proc` every 200 ms for each read that has waited that long.

## If the reader lives on

A tester (a model) showed that the writer still hung then. Now any read-ahead fails 0.2 s after the lease has ended, if its file is open for writing on that node. The test is `so_it_can_if_that_job_lives_on_and_that_still_gets_its_bytes`.

The kernel then reads those pages one by one, which is up to 8 MiB for each reader in an outage. That is why a read-ahead that is merely slow is kept, and so is one whose file has no writer.

A killed writer still waits for a single page that a living job has asked for, since that job [would get the error](killed-job-waits-behind-anothers-call.md). It also waits for a read-ahead while the node has its lease, or while the mount has no node.

## Open: on one machine the test never saw its writer wait

On a quiet machine with 32 cores the test failed three times of three, with "gave up waiting for the writer to wait". That is before the kill
that it is about. The cause is not known. On four cores of a busy machine (Linux 7.3) it passed about 200 times of 200, also at real-time priority and with a release build.

| Guess | What was seen |
|---|---|
| The read-ahead is given up before the writer comes, since there is no grace just after another call was given up. | That happens, but the writer then waits for its own reply. It does so even with no read-ahead at all. |
| The data is still in the node's memory. | `close` has written it back. A copy of the scene that forks, and so takes milliseconds, passed 24 times of 24. |
| Without a lease, the read gate or the watchdog holds the writer elsewhere. | With the reader 0 to 11 s into the stall, the writer was always in `folio_wait_bit_common` or `request_wait_answer`. Up to 1.2 s, which is as far as it was tried, 4eb8f01 did the same. |

Not ruled out: that machine's kernel has another name for the wait on a page, or the write ends in an error. The test now prints the writer's `wchan`, stack, exit status and output, which tells these apart.
