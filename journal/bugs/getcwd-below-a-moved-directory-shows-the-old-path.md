# `getcwd` below a moved directory shows the old path while a parent is busy

**Fixed:** [the rename waits until the node has followed](../decisions/renames-take-turns.md). One race is outside, [below a directory that has left the mount](#outside-the-mount).

## How it showed

Found by an independent tester, with no fault. Six jobs on one node made and removed files in a directory. Another node moved a subdirectory out of that. Further down, `getcwd` on the first node gave the old path after 9 renames of 10, until the jobs stopped.

## Cause

The kernel moves a dentry only if it gets the parent's lock at the first try. When it cannot, the node hides the moved dentry. But `getcwd` fails only if the working directory's own dentry is hidden, and not one above it.

## Fix

**The node makes a gap** (`calls/gaps.rs`). The try fails while anybody holds the lock or waits for it. But each call sends a `GETATTR` for the directory before it queues there.
While a move is thwarted the node answers those late, the queue runs empty, and its walk gets through. The same works for the mount's lock for renames.

**If one slow call has the lock, the rename waits for it.** Until then the old path is right. At first the node hid the directory and those below instead, by notifications and a walk to the old name, and the rename returned.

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

## What hiding left

While the directories were hidden, a lookup by a relative path hashed a subdirectory again, under the old path. The node cannot drop it before `chdir` returns, and to refuse
the lookup would stop jobs that never ask for their path. It takes one call that keeps the lock for over 2 s.

**To hold such lookups was built, and taken out again** (the commit "Find no directory below a hidden one", and its revert). A lookup that found a directory below a hidden one said `ESTALE`,
and its call waited at the first check of its second try, with no lock, for up to 30 s. `MKDIR` needed no rule, since its dentry has no timeout. Three tests, for a directory that is entered, one that is made
and a `rename` there, showed the old path without it and the new one with it. But it brought back [the job that stands still](a-job-stood-still-in-a-moved-directory.md), whose test failed with `ESTALE`.
The slow call is typically one that waits for a dead node, so each job that used a subdirectory would wait for that node too.

## A second attempt

That wait is no reason against it, since a fault may cost time. So the hold was built again, with two additions. It is not in the product.

- A `rename` that would bring a directory below a hidden one waits too. The first attempt had missed that it hashes a working directory under the old path.
- A job can use what it makes there. Such a dentry gets no timeout, and is dropped before its first check is answered, which `chdir` sends. A later lookup passes only once the kernel has forgotten the inode,
  which proves that nobody is in it. The node prunes the cached files there for that, which takes Linux 6.18.

Five tests showed the old path without this, and none with it. `a_job_works_on_in_a_directory_that_its_node_has_yet_to_follow` passed unchanged, as did the other tests of coherence and exactness.

**But `mkdir` of a subdirectory that exists said `ESTALE` at once, for `EEXIST`.** Seed 202 of the 300 in the campaign of system calls found that, and a test on the real kernel confirmed it.
The wrong guess, in both attempts, was that every call gets a second try. `filename_mkdirat` returns the error of its last lookup as it is. `link` does the same in the kernel's model.
The request does not say that it is such a lookup. None of these ways out was built:

| For a lookup that may be a `mkdir`'s | Price |
|---|---|
| Wait in the lookup | It has the lock that the drops need, and a `rename`'s has the one that the move needs. So the wait must end, with the same error. |
| Give a private inode, and refuse its check | An `O_PATH` descriptor would keep that inode, and be of no use for good. |
| Pass it as for a new directory | It still fails if a job may be in that subdirectory. |
| Ask which call it is | Term 5. |
| Allow the error | It gives no wrong answer, but the campaign's judge would have to excuse it. This is the shortest way. |

Two corners would be left even then. `/proc/PID/fd` showed the old path of a new directory that was opened with `O_PATH`: that sends one `LOOKUP` and no check, and `open("out/part")` begins with the same request.
And a subdirectory still got the old path if the directory had left the mounted subtree.

Both attempts took it for granted that the rename must return.

## Outside the mount

A directory that has left a mount with `--subdir` has no path there, so it is still hidden, with those below (`calls/dentries/hiding.rs`). Each lookup there hashes a subdirectory again, so the node drops that again,
and holds the check that `chdir` and `opendir` send until it has. So `getcwd` fails, and jobs work on.

What is left is the moment between a lookup there and its drop, in which `/proc`, or the `getcwd` of a job that is in that subdirectory already, shows the old path. It lasts for as long as a call keeps the parent locked,
and a check waits for only a second of that, since its own call may be the one. The same goes for a directory that a job moves in there. By [the terms](../decisions/what-counts-as-outside.md):

1. `getcwd` sends no request, and fails only if its own dentry is unhashed, or the mount's root is not above it.
2. Each lookup that succeeds hashes its dentry (`d_splice_alias`), and no drop can come before its caller has let go of the parent's lock.

| Lever | Why not |
|---|---|
| The rename or the lookup waits | The directory need never come back: term 2. |
| Refuse the rename or the lookup | Both are right today, with no fault: term 1. |
| A new inode for each lookup, so that none is hashed twice | `/proc` shows the old path for the same moment. And only one inode could get the name back, so `getcwd` would fail for good where it comes right today: term 1. |
| Move it below a dentry that is in no directory, by a made-up file handle (`reconnect_path`) | Not built. `getcwd` would say "(unreachable)", but `/proc` would show `/` as the path of everything there, which is a worse wrong answer. |

**The smallest change** has `getcwd` fail if any dentry on its way is unhashed.

NFS and CephFS show the old path everywhere below a moved directory, until its new name is looked up.

## Test

In `tests/coherence/moving.rs`, the three that begin `a_directory_is_followed_while_jobs`, `a_rename_waits_for_a_call_that_keeps_the_old_parent_locked_…` and `nor_has_one_that_is_entered_while_it_is_outside_…`.
The one with renames between other directories passes without the gaps too, since a try can take a mutex between two holders. What the gaps gain there was not measured.

## Cost

Jobs in the old parent stand still until the dentry has moved. If it cannot move for another reason, they are slowed for one second in ten.
