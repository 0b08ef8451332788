# A script went on after its step had lost something

Found by a tester (a model). A `set -e` script left an empty frame, marked it as done and exited with 0.

## Causes

| How it showed | Why | Fix |
|---|---|---|
| `sh -c 'printf ... > FILE'` lost its write. | The close inside `dup2` was refused, and that counted as telling the loser. The script then passed for an agent. | Neither a close nor a read-ahead tells anybody. A status other than 0 does. |
| The same under `timeout`. | Only the step's own group was barred. | A loss that nobody has heard of passes to the starter (`Debt`, in `jobs/list.rs`). |
| A `chmod`, `truncate` or `setfattr` returned and was taken back. | Each handler skipped the commit if anybody had the file open for writing. `chattr` never made one, and `--lazy-names` skipped them all. | One rule, in `calls/confirming.rs`. The flag does nothing. |
| A step stored to a mapping and exited. | No close follows the last write-back, and by the takeover the step had gone. | Its starter is entered in the tables along with the pages. |
| A claim by `O_CREAT` without write access was lost after its `close`. | A reader's close confirmed nothing. | It confirms whatever of the file is not durable. That also covers a step that has only read a neighbour's write. |

Two false errors had the same roots. A descriptor that had lost a write failed every call for good, so no later job could write to an agent's log: now only its close fails, in processes that are older than the loss.
And a close between `fork` and `setsid` settled that an agent's new job was barred: now a close settles nothing.

## Telling a script from an agent

Both start a process group and see it end with 0. To bar every starter would take a machine out of the farm whenever one job ended unheard.
So a loss passes only within a session, or to a parent that has one thread and one child and sleeps in `wait`, as `su` and a shell do. A lost lock alone never passes, since a job that makes no further call has changed nothing without it.

To kill the loser, so that its status would tell, does not work: by the time of the closes in `exit` the status is fixed.

## The first fix was not enough

A second tester (a model) got past it in six ways, and found that it barred an agent for good.

| How it showed | Fix |
|---|---|
| The last step lost its redirected output, or the script did not look like one (`setsid step \| cat`, `make`, a logger in the background). | No guess about processes can mend these. Under `--rejoin`, a write to standard output or error is now durable when it returns, so nothing is left to lose. |
| `[ -e cancel ]` swallowed the step's only error. | A `stat`, an `access` or a listing tells nobody. |
| A step stored to a mapping, and exited while no node was there. | Its starter is entered as soon as the file has pages, and not only while a write-back is unconfirmed. |
| An agent that runs one job at a time passed for `su`, and all its later jobs failed. | A starter that may be an agent is barred only until something that it starts has had an error. That ends a `set -e` script, and costs an agent one job. |

A third tester (a model) found three bugs that those fixes had caused.

| How it showed | Fix |
|---|---|
| A `printf` that waited for its commit met the kill, got one `EIO` and went on. 8 KiB were missing from the frame, in 12 of 32 kills. | Such a write bars its job, and its error tells nobody. |
| `timeout 60 render \| cat` passed for an agent, and one swallowed error freed it. | A shell in the step's session is always a script. |
| An agent was barred for good if its job had a mapping, or if its later jobs failed at a `stat`. | The tables say which kind the starter is. The status of a later job counts as hearing. |

A fourth found one more of the first kind. An append of 3 MiB comes as several requests, and the kernel turns a later one's `EIO` into a short count. The job appended the rest again, so bytes were doubled in 6 of 45 jobs.
Such an append now bars its job too: `a_job_does_not_append_again_what_a_short_count_has_hidden`.

## Every write is confirmed

A step that opened a file itself and ignored its `close` could still end with 0, and a new file that stayed empty could be lost in the same way. Nothing can change a status once the closes in `exit` have begun.
So under `--rejoin` every write and every new file is now durable when it returns. That had been put off for its cost:

| One writer on a busy machine, MiB/s, one run each | 4 KiB | 64 KiB | 1 MiB |
|---|--:|--:|--:|
| Committed within 5 ms | 43 | 320 | 177 |
| Waiting for each commit, as measured by `O_DSYNC` | 3.6 | 52 | 128 |

Its guard is `a_last_step_that_leaves_the_close_to_its_exit_loses_nothing`. The tests that need a lost write now mount with `--confirm-within 5ms`, which was the default, and are otherwise unchanged.

## What is left

Nothing tells of a store to a mapping, so a last step that never calls `msync` can lose one and end with 0. So can one that ignores its `close` if `--confirm-within` is raised, for which
`a_last_step_that_leaves_the_close_to_its_exit_fails_if_it_has_lost_a_write` is expected to fail.

## Cost

With `--rejoin`, one more commit for each `O_TRUNC`, `fchmod`, `futimens`, `ftruncate` and `fallocate` of a file that is open for writing. A write to the disk and a commit for each write to standard output.

## Tests

In `tests/rejoining/losses.rs`: `a_script_fails_whose_step_has_ended_without_hearing_of_its_loss`, `an_attribute_is_durable_though_another_job_has_the_file_open_for_writing`,
`what_a_job_has_written_to_its_output_is_kept_though_it_makes_no_further_call`, `a_script_fails_whose_step_has_stored_to_a_mapping_and_ended_while_no_node_was_there`,
`an_agent_that_runs_one_job_at_a_time_loses_only_the_job_after_one_that_ended_unheard`, `a_close_confirms_the_file_that_its_open_for_reading_has_made` and `an_agents_log_serves_later_jobs_though_one_has_lost_a_line`.

In `the_close_of_a_descriptor_whose_write_is_lost_fails_in_any_process` the loser used to end unheard, which now bars its starter. It makes one more call, and the test expects the same of the agent as before.
