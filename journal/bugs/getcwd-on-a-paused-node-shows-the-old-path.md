# getcwd on a paused node shows a moved directory's old path

**Open.**

## How it showed

It is what is left of [following moved directories](a-slow-node-follows-a-moved-directory-late.md). `..` is right in all of these.

- A node that is paused, cut off or over five seconds late has not heard of the move when the rename returns. `getcwd` and `/proc` show the old path until it has.
- If two renames of directories cross, each node has 20 ms to follow and 20 ms to drop the dentries. One that is slower shows the old path until it has.
- `getcwd` fails with `ENOENT` from a lookup of the old name until the dentry is back, and on a node that takes over 0.2 s to follow.
- It fails until he enters again for whoever has entered by a second inode. A lookup gets one if the kernel cannot move the dentry twice running, or if its caller may not be traced.

## Cause

`getcwd` reads the dentries and sends no request (`prepend_path`). It fails if the directory's own is unhashed (`d_unlinked`).

## Why there is no fix

Only the node can move or drop a dentry, and a paused one does not run. To wait for its fence changes nothing, since its kernel answers as before. Dropping takes the parent's lock (`fuse_reverse_inval_entry`),
and moving tries that and the mount's lock for renames (`__d_unalias`), which a crossing rename holds until it is answered. One of the two must be answered first.
Half of that was wrong: [a lookup drops a dentry without the lock](getcwd-below-a-moved-directory-shows-the-old-path.md), and the node now makes one.

A lookup that says `ENOENT` of the old name always unhashes the dentry that it was sent for, wherever that is by then (`lookup_fast`, `d_invalidate`), and any other answer would be false.
A directory has one hashed dentry at a path, and no call of ours moves a program from one inode to another.

A lookup cannot wait for the dentry instead of giving a second inode. Until it is answered, every other lookup of that name waits for it in the kernel (`d_alloc_parallel`), the node's own too, and only that could move the dentry.

Nor would it help if the watchdog, or a node that is cut off, dropped dentries. A machine that hears nothing is in the same state whether or not a directory has been moved, and `getcwd` cannot be made to wait. If the dentry stays, the path is
wrong for a directory that has moved. If it goes, every job in one that has not is told that it has been removed, and every mount below is detached. Only a rename that waits for as long as any machine is paused would be right in both cases.

## How often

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

Today both of two crossing nodes hide, though one would do. An order among the nodes should halve the errors. It cannot end them, and was not built.

## Test

`a_node_that_is_paused_shows_no_old_path` and `a_job_keeps_a_path_while_its_directorys_move_crosses_an_unrelated_one`, in `tests/coherence/moving.rs`, are expected to fail.
