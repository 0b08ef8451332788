# An upgrade forgot some of the jobs that the old node had barred

**Fixed.** Found by a tester (a model), in every try. It was in no release.

## How it showed

A node of protocol 12 had crashed, and its successor had barred a job. That was then reloaded. An orphan of the job overwrote what a lock's next holder had saved. And a script published a frame of zeros, since its step, which had lost its stores, ended with 0.

## Cause

The new release kills where the old one watched and marked, so its list has other fields. It read the old list with defaults, and so dropped `groups`, `debts` and `marked` in silence.

## Fix

`mount/src/rejoin/jobs/inherited.rs` reads those. The groups and the marked processes are barred. A step that has lost work is killed, so its starter hears. If it has ended already, its starter is barred, or gets one error if it may be an agent.

To refuse the upgrade while anybody is barred would be shorter. But one forgotten daemon would then block it, and the list can grow after the check.

## Cost

A job that a barred script had launched as another user or in another control group has the mark too, and is now barred. Going back to the old release still forgets the groups of the new one, whose members have been killed.

## Test

`an_orphan_of_a_job_that_the_old_release_has_barred_stays_barred` and `a_script_publishes_nothing_that_its_step_has_lost_under_the_old_release`, in `tests/rejoining/rolling.rs`.
