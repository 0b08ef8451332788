# Two tests fail on Linux 6.18

**Open.** One of them shows a loss of data.

## How it showed

`scripts/test` was timed on a second machine, where two tests failed every time. On Linux 7.3 each passed about 250 times.

| Test | On 6.18.44 | `4eb8f01` there |
|---|---|---|
| `a_long_read_into_a_mapping_is_kept_while_another_node_keeps_reading` | "the read was lost", 3 of 3 | the same, 3 of 3 |
| `a_writer_can_be_killed_behind_the_read_ahead_of_a_job_that_has_ended` | never sees its writer wait | had not ended when it was stopped after 15 s |

## Wrong guesses

Both were first taken for regressions that only a quiet machine shows. That search found [a real `EIO`](../decisions/mappers.md) near the first, and [nothing](killed-writer-hangs-behind-a-read-ahead.md) near the second.
Nobody had compared the kernels, or run the old release there.

## Cause

Not known. The first depends on how the kernel repeats a ring's read after `EAGAIN`, and on what `/proc` shows of the ring. The second looks for the word "wait" in `/proc/PID/wchan`, so it may be the test's own fault.
