# Two tests fail on Linux 6.18

Fixed.

## How it showed

`scripts/test` was timed on a second machine, where two tests failed every time. On Linux 7.3 each passed about 250 times.

| Test | On 6.18.44 | `4eb8f01` there |
|---|---|---|
| `a_long_read_into_a_mapping_is_kept_while_another_node_keeps_reading` | "the read was lost", 3 of 3 | the same, 3 of 3 |
| `a_writer_can_be_killed_behind_the_read_ahead_of_a_job_that_has_ended` | never sees its writer wait | had not ended when it was stopped after 15 s |

## Wrong guesses

Both were first taken for regressions that only a quiet machine shows. That search found [a real `EIO`](../decisions/mappers.md) near the first, and [nothing](killed-writer-hangs-behind-a-read-ahead.md) near the second.
Nobody had compared the kernels, or run the old release there.

The lost read was then put down to a dropped page, and the search was for what `/proc` hides there. A log of the requests, made on that kernel, ended the guessing at once.

## Cause

The first is [a fault of that kernel](a-ring-read-on-from-its-start.md), which the node now makes up for. The second was the test's: it looked for the word "wait" in `/proc/PID/wchan`.
The writer did wait for the read-ahead's page, in `invalidate_inode_pages2_range`, but that kernel names the place `__folio_lock`. The test now takes that name too.
