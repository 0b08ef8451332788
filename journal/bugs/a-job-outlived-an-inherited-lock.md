# A job went on without the lock or the stores that it had inherited

Found by a tester (a model). `flock LOCK su USER -c JOB` lost its lock in one kill, and overwrote what the next holder had synced.

## Causes

| How it showed | Why |
|---|---|
| A job under `su`, or a daemon, went on. | The losers were a descriptor's opener and last locker. Its real holders were looked for only if the opener's group had ended. |
| A daemon with 200 mappings went on after losing its stores. | A short read of `/proc/PID/maps` was taken for its end. |
| What a barred job started by `setsid -f` went on. | Its parent had exited before its first call. |
| A stranger was barred, or killed under `--export`. | It had the id of a `flock` that had ended long before. |
| One job in `mmap` made a kill end the mount. | All processes were looked at in one piece of work, which waited for that job, which waited for the takeover. |
| An upgrade barred a healthy job. | It went through the files of processes that an earlier fault had barred, by numbers that new files had since been given. |

## Fix

Holders are always looked for, each by itself (`jobs/holders.rs`). One that does not answer is barred, and no other for its sake. The opener of a lock's descriptor is no longer a loser as such.
An id counts only while it is in the group that was recorded with it. A barred process is marked in a way that `fork` passes on (`jobs/marks.rs`). A takeover that has lost nothing looks at nobody.

## Wrong guesses

- `fdinfo` was to show who has the lock. It lists only locks that the kernel keeps, and FUSE leaves ours to us.
- `pidfd_getfd` and a call through the copy would name the descriptor exactly. But to close the copy takes the inode's lock, which a waiting call may hold. So holders are matched by counting (`succession/verdict.rs`).
- To bar whoever later closes a descriptor with a lost lock would have barred each job that a barred agent launches, at its `execve`.

## What is left

If a locker's whole group has ended and a stranger's group has its id, that stranger is barred too. A process's start time would settle it, but `/proc/PID/stat` can wait for the mount.
A job that has only inherited a sound descriptor of a file is barred if another has lost a lock on that file.

## Cost

A takeover with lost locks or pages reads every process's descriptors and mappings, and waits 3 s if one does not answer.

## Tests

In `tests/rejoining/losses.rs`: `whoever_has_inherited_a_lost_lock_or_mapping_fails`, the two that follow it, and `a_lost_lock_bars_neither_an_agent_that_has_closed_the_file_nor_a_job_that_only_reads_it`.
