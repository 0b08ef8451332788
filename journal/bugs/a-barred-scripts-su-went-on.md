# A barred script's `su` went on without the lock

Found by a tester (a model). Root's `flock LOCK script` lost its lock in one kill. Its next step, `su USER -c ...`, overwrote what five later holders had synced, and the job ended with 0.

## Cause

Whatever descended from a barred process of root, as another user and in another group, counted as a new job. That rule is for agents, but `su` does the same.

## Fix

The barred process itself must have set its child apart, by a session or by a user and a group. If it has one thread and one child, it must also lead its group, and be the program that it was when barred.
A shell turns into its last step by `exec`, which is why the name counts. See `List::is_launcher`.

To look for the lost lock's descriptor in the child would have missed `flock -o`.

## What is left

A step in another cgroup, as by `systemd-run --scope`, still counts as a new job.

## Test

`a_script_that_has_lost_its_lock_runs_no_step_as_another_user`, in `tests/rejoining/losses.rs`.
