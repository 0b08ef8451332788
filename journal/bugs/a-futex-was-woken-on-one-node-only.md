# A writer of LMDB slept for ever

## How it showed

A tester (a model) had a job wait for LMDB's write lock while a job on another node held it. It never woke, though the lock was free and others committed.

## Cause

That lock is a mutex in a mapped file. The mapping is coherent, but `FUTEX_WAKE` reaches only the waiters of one inode in one kernel, and sends no request. So it is for every shared mutex, condition and semaphore.

## Fix

Whoever wakes has first stored to the futex, and before that the waiter's node has dropped the file's pages. After such a drop the node looks in `/proc` for threads that wait in the file, and wakes them (`cache/futexes.rs`).
A short-lived process does that, since it takes a mapping.

The first version missed a waiter that had slept since before an upgrade: the successor drops the old pages before it counts the file as mapped.

A tester (a model) then found that the waker was in its supervisor's process group. A takeover that met one barred that group, with the farm's agent if one script had started both.
It now has a group of its own, passes no loss on to its parent, and is never refused. He also measured 28% of a core on each of three nodes whose idle waiters kept waking each other, in a development build. So the pause now grows to 0.3 s.

| Not built | Why |
|---|---|
| Let nodes take turns, as for SQLite | One job that keeps a database open would keep all other nodes out for good, readers too. It would help only LMDB. |
| Interrupt the waiter by `ptrace` | It stops a job for as long as its node is paused, fails under a debugger, and can give a later call `EINTR`. |

## What is left

These are from reading. Futexes with priority inheritance are not woken, nor are threads that the node may not trace, or that have mapped the file only for reading.
A node that dies takes its stores along, and no robust mutex hears of that. So its mutex can stay locked, or what that guards can fall back. LMDB keeps the number of its last commit there, so all its users must then close it.
`lmdb_keeps_the_last_commit_of_a_node_that_has_died` shows that, and is expected to fail. A survivor's first commit may say `EIO`, but its next overwrites.

Two fixes were weighed and not built. To fail the survivors' page faults would kill every reader of a database whenever one reader's node dies.
To set `FUTEX_OWNER_DIED` should make LMDB mend itself, but the file system would then change a program's bytes by a guess at their layout.

## Test

`tests/coherence/futexes.rs`, `the_process_that_wakes_futexes_is_no_part_of_the_job_that_has_started_the_mount`, and `a_job_that_has_slept_on_a_mapped_semaphore_since_before_the_upgrade_is_woken_from_another_node`.

## Cost

A wake-up from another node takes from 20 ms to a second. While a writable mapping keeps losing its pages, the search takes up to a twentieth of a core, and more where one search takes over 50 ms.
