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

## What is left

If the very last step of a job loses its write in such a close, and the job makes no further call on the mount, the job ends with 0. Only writes that are durable when they return, or a successor that finishes them, would end that.

## Cost

With `--rejoin`, one more commit for each `O_TRUNC`, `fchmod`, `futimens`, `ftruncate` and `fallocate` of a file that is open for writing.

## Tests

In `tests/rejoining/losses.rs`: `a_script_fails_whose_step_has_ended_without_hearing_of_its_loss`, `an_attribute_is_durable_though_another_job_has_the_file_open_for_writing`,
`a_close_confirms_the_file_that_its_open_for_reading_has_made` and `an_agents_log_serves_later_jobs_though_one_has_lost_a_line`.

In `the_close_of_a_descriptor_whose_write_is_lost_fails_in_any_process` the loser used to end unheard, which now bars its starter. It makes one more call, and the test expects the same of the agent as before.
