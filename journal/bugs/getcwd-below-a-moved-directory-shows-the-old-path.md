# `getcwd` below a moved directory shows the old path while a parent is busy

## How it showed

Found by an independent tester, with no fault. Six jobs on one node made and removed files in a directory. Another node moved a subdirectory out of that. Further down, `getcwd` on the first node gave the old path after 9 renames of 10, until the jobs stopped.

## Cause

The kernel moves a dentry only if it gets the parent's lock at the first try. When it cannot, the node hides the moved dentry. But `getcwd` fails only if the working directory's own dentry is hidden, and not one above it.

## Fix

**The node makes a gap** (`calls/gaps.rs`). The try fails while anybody holds the lock or waits for it. But each call sends a `GETATTR` for the directory before it queues there.
While a move is thwarted the node answers those late, the queue runs empty, and its walk gets through. The same works for the mount's lock for renames.

**If that fails, it hides what is below too** (`calls/hiding.rs`), and puts it back afterwards. That is for one slow call which has the lock. The notification that drops
the moved directory's own dentry waits for the same lock, so the node also walks to the old name: `lookup_fast` drops a dentry with no lock.

| Jobs in the old parent | Before: old paths in 10 renames, longest rename | Now: old paths, all ten renames, longest |
|--:|---|---|
| 0 | | 0, 0.1 s, 0.01 s |
| 6 | 9, 1.85 s | 0, 0.3 s, 0.09 s |
| 16 | | 0, 0.5 s, 0.11 s |
| 64 | | 0, 0.7 s, 0.09 s |

Single runs of a development build, on four cores of a busy machine.

## What was tried

- [The mover asks again](an-exchange-returned-before-a-path-was-back.md) for 2 s, where it gave up after 0.2 s. That left 9 old paths of 10.
- Hiding alone, as measured while the gaps did not work: no old path, but `getcwd` failed after 10 renames of 10 with 16 jobs, and each took 1.85 s.
- A rename of the node's own would wait its turn for the lock, but [holds up the whole mount](the-parent-of-a-moved-directory-is-out-of-reach.md) behind a slow call. Not built.
- **A wrong guess:** that a call with the lock has always looked its name up before it checks again. An `open` with `O_CREAT` checks first (`may_o_create`). So the first gaps
  held back the holder of the lock, and nothing moved. Now only the first check of a call is held.

## What is left

While the directories are hidden, a lookup by a relative path hashes a subdirectory again, under the old path. The node cannot drop it before `chdir` returns, and to refuse
the lookup would stop jobs that never ask for their path. It takes one call that keeps the lock for over 2 s.

## Test

In `tests/coherence/moving.rs`, the three that begin `a_directory_is_followed_while_jobs`, and `no_old_path_shows_in_or_below_a_moved_directory_whose_old_parent_stays_locked`.
The one with renames between other directories passes without the gaps too, since a try can take a mutex between two holders. What the gaps gain there was not measured.

## Cost

Jobs in the old parent stand still until the dentry has moved. If it cannot move for another reason, they are slowed for one second in ten.
