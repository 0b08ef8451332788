# A barred script's `su` went on without the lock

Found by a tester (a model). Root's `flock LOCK script` lost its lock in one kill. Its next step, `su USER -c ...`, overwrote what five later holders had synced, and the job ended with 0.

## Cause

Whatever descended from a barred process of root, as another user and in another group, counted as a new job. That rule is for agents, but `su` does the same.

## The first fix was a better guess

The barred process itself had to have set its child apart. A step in another cgroup, as by `systemd-run --scope`, still passed for a new job, and overwrote a later holder's file in 3 runs of 3.

## Fix

The successor kills the loser's process group and all descendants, since a dead script starts no step. The rules for launchers, agents and cgroups are gone, with the marks and the watching of exit statuses.

- **All are found first, and parents die first.** The first version stopped them all with `SIGSTOP`, so that none could fork meanwhile. But `su` stops itself when its child stops,
  and nobody wakes it: an agent's `su -c render` hung for good. Now each victim's children are read again just before and after its kill.
- **A spared process takes no children with it.** A script that had started the mount would have lost everything else that it had started.
- **Ids may have been used again.** The tables say when each loser called, and only a process that had started by then is killed, or its group. Anybody else is barred, as before.
- **A process that cannot be looked at is only barred,** and alone. It may be any stranger in an `execve`.
- **The node's ancestors are only barred,** since the mount may end with them.

## What is left

One guess stays, for writable mappings and `--confirm-within`. A step that has begun to exit keeps its status 0, so its starter must pay. If that is in another session and only waits, it may be `su` or an agent. It gets one error, as before.

A daemon escapes that has left the session, has lost its parent and holds nothing. The driver of `bench` is one job, so a takeover that finds it a loser ends the run.

## Tests

`no_step_outlives_its_scripts_lock` and its neighbours in `tests/rejoining/jobs.rs`, and `a_script_that_has_lost_its_lock_runs_no_step_as_another_user`.
