# getcwd on a paused node shows a moved directory's old path

**Outside** on a silent node. **Fixed** where two renames cross, and on a node that is late but not silent: [renames wait, and take turns](../decisions/renames-take-turns.md).

## How it showed

It is what is left of [following moved directories](a-slow-node-follows-a-moved-directory-late.md). `..` is right in all of these.

- A node that is paused, cut off or over five seconds late has not heard of the move when the rename returns. `getcwd` and `/proc` show the old path until it has.
- If two renames of directories cross, each node has 20 ms to follow and 20 ms to drop the dentries. One that is slower shows the old path until it has.
- `getcwd` fails with `ENOENT` from a lookup of the old name until the dentry is back, and on a node that takes over 0.2 s to follow.
- It fails until he enters again for whoever has entered by a second inode. A lookup gets one if the kernel cannot move the dentry twice running, or if its caller may not be traced.

## Cause

`getcwd` reads the dentries and sends no request (`prepend_path`). It fails if the directory's own is unhashed (`d_unlinked`).

## Why there seemed to be no fix

Only the node can move or drop a dentry, and a paused one does not run. To wait for its fence changes nothing, since its kernel answers as before. Dropping takes the parent's lock (`fuse_reverse_inval_entry`),
and moving tries that and the mount's lock for renames (`__d_unalias`), which a crossing rename holds until it is answered. One of the two must be answered first.
Half of that was wrong: [a lookup drops a dentry without the lock](getcwd-below-a-moved-directory-shows-the-old-path.md), and for a while the node made one.

A lookup that says `ENOENT` of the old name always unhashes the dentry that it was sent for, wherever that is by then (`lookup_fast`, `d_invalidate`), and any other answer would be false.
A directory has one hashed dentry at a path, and no call of ours moves a program from one inode to another.

A lookup cannot wait for the dentry instead of giving a second inode. Until it is answered, every other lookup of that name waits for it in the kernel (`d_alloc_parallel`), the node's own too, and only that could move the dentry.

Nor would it help if the watchdog, or a node that is cut off, dropped dentries. A machine that hears nothing is in the same state whether or not a directory has been moved, and `getcwd` cannot be made to wait. If the dentry stays, the path is
wrong for a directory that has moved. If it goes, every job in one that has not is told that it has been removed, and every mount below is detached. Only a rename that waits for as long as any machine is paused would be right in both cases.

## Why only Linux can end it on a silent node

[The terms](../decisions/what-counts-as-outside.md) are those of the other proofs. A node that is too slow is one that is paused for that long.

1. `getcwd` calls `d_unlinked` and then `prepend_path`, under `rcu_read_lock`, in Linux 6.1 and 7.3. It calls no function of the file system's, no hook of fanotify's, and takes no lock that can sleep. So it cannot be asked about or held up.
2. Its answer changes only if a dentry is moved or unhashed. A move takes the reply to a lookup or a rename (`__d_unalias`, `d_move`), since no notification moves one.
3. A machine that is cut off is in the same state whether or not the directory has been moved. So neither its node nor its watchdog can know the new path, or which directory to hide.

| Lever | Why not |
|---|---|
| The rename waits for that machine, or fails | It may never come back: term 2. A fence does not stop its programs. |
| Unhash every directory when the lease ends | Each job on the machine is told that its directory has been removed, after any stall of half a second, and every mount below is detached (`d_invalidate`). No job may fail through a short pause. |
| Do that only once the node is known to be fenced | A machine that is cut off does not know. With `--rejoin` it fails the jobs of each killed node, which survive today. |
| [Stop the programs](../decisions/freezing-the-jobs.md) | It takes the operator, or a search of `/proc`: terms 4 and 5. |
| Tell the watchdog of each move, for it to unhash that directory | It would narrow the bug, to machines that cannot be reached and to parents that a waiting call has locked. Not built. |

The second does give an error for each wrong answer, and term 1 does not rule it out, since there is a fault. It is ruled out by the promise that a pause costs time and no job.

Linux would have to revalidate the dentries in `getcwd`, so that it waits like any other call. NFS and CephFS show the old path on every client, healthy or not, until the new name is looked up there.

## What was ours

Where two renames of directories crossed, a healthy node had 20 ms to drop the dentries, and showed the old path if it took longer. "One of the two must be answered first" was right. The wrong guess was that
it must be answered with success: it can be sent back before it has changed anything.

`getcwd` can still say `ENOENT`, which is no wrong path: from a lookup of the old name until the dentry is back, and in a second inode. A rename on its own node keeps the very locks which following takes (`__d_unalias`).
So it drops the dentries below a second inode before it returns, and they are put back just after.

A node counts as silent only once it is suspected. [Two shorter limits and the gap in a reload](../decisions/renames-take-turns.md#five-corners) have gone.

## How often

This is from the time of hiding.

Since [the directories below are hidden too](getcwd-below-a-moved-directory-shows-the-old-path.md), a job there gets `ENOENT` where it got an old path. It does so more often, because an old path is right until the rename has returned, and an error never is.

Ordinary users' jobs on two nodes called `getcwd` every 3 ms, four levels below directories that each moved about ten times a second. Each cell is one run of 10 s on four shared cores. `4eb8f01` was a release build, and the other a development build.

| who renames | busy jobs in the parents | `4eb8f01`: old paths | now: `ENOENT` |
|---|--:|--:|--:|
| one node | 0 | 0 of 5,817 | 0 of 5,805 |
| one node | 8 | 0 of 5,578 | 0 of 5,413 |
| one, while the others publish new directories | 0 | 0 of 5,767 | 0 of 5,717 |
| one, while the others publish new directories | 8 | 0 of 5,575 | 4 of 5,515 |
| all three | 0 | 49 of 16,752 | 1,097 of 16,629 |
| all three | 8 | 2,110 of 17,079 | 2,590 of 16,725 |

The old build never said `ENOENT`, the new one never gave an old path, and every job had its path back at the end.

## Test

`a_node_that_is_paused_shows_no_old_path`, in `tests/coherence/moving.rs`, is expected to fail. `of_two_moves_that_cross_…`, `nodes_that_move_each_others_directories_at_once_all_follow` and
`a_rename_waits_for_a_live_node_…` are there too.
