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

## Survivors overwrote a commit

LMDB keeps the number of its last commit beside that mutex, and never syncs either. If a node died just after a commit, the others found the mutex free and the number old, and their next commit replaced the dead node's.

The number is stored after the commit's last system call, so nothing can save it in time. But the mutex is locked before the commit's `fdatasync`. So a sync now also saves the stores to each file that its caller has open,
if that is locked here and open on another node (`calls/shared_memory.rs`). The survivors then find either the new number or a locked mutex. **That turns the loss into a wait,** and the next to open the database alone finds every commit.

| Not built | Why |
|---|---|
| Fail the survivors' page faults | It would kill every reader of a database whenever one reader's node dies. Nor would it stop a newcomer, which trusts the lock file while any idle survivor has it open. |
| Keep failing the survivors' syncs | LMDB has overwritten the commit's pages before it syncs. |
| Write each held mutex to the disk as `FUTEX_OWNER_DIED`, and put it right when the lock leaves | Every path that reads, copies or cuts the file would have to undo that. |

## A suspended waiter was missed

After a stop, Linux continues a timed wait as `restart_syscall`, with the old arguments still in its registers. The node looked only for `futex`, so such a job slept until its timeout. It now takes both.
A restarted `nanosleep` or `poll` whose argument lies in a mapped file gets a needless wake-up, which futexes allow. The test is `coherence::futexes::so_is_one_with_a_timeout_that_has_been_suspended`.

## What is left

These are from reading. Futexes with priority inheritance are not woken, nor are threads that the node may not trace, or that have mapped the file only for reading.

No robust mutex hears of a node's death. So LMDB's writers wait until all its users have closed it, if the node dies in a transaction or within a second of one, and its readers can miss that last commit meanwhile.
`lmdb_gets_the_mutex_of_a_node_that_has_died` is expected to fail. A program that never syncs, as under `MDB_NOSYNC`, or that holds no advisory lock on its shared memory, can still find that older than its data.

The next thing to try is for a waiter's node to set `FUTEX_OWNER_DIED`. The waiter's robust list would tell it, with no guess, that the word is a robust mutex.
But the word names only a thread, so every living node must first vouch that it has no such user of the file, in any PID namespace. A wrong answer would let two writers in.

## Test

`tests/coherence/futexes.rs`, `lmdb_keeps_the_last_commit_of_a_node_that_has_died`, `a_sync_saves_its_callers_stores_to_memory_that_it_shares_with_another_node`, `the_process_that_wakes_futexes_is_no_part_of_the_job_that_has_started_the_mount`, and `a_job_that_has_slept_on_a_mapped_semaphore_since_before_the_upgrade_is_woken_from_another_node`.

## Cost

A wake-up from another node takes from 20 ms to a second. While a writable mapping keeps losing its pages, the search takes up to a twentieth of a core, and more where one search takes over 50 ms.

A sync by a program with such shared memory takes one more write-back and commit. While a node has the pages of such a file, every sync there looks at its caller's descriptors.

A sync at first listed its caller's descriptors twice for each shared file. A tester (a model) measured 2.6 s for a bystander with 1,000 descriptors beside 100 such files. It now lists them once.
