# Snapshots

## The problem

`cp` over a scene loses it for good, since the trash keeps only names. And a backup walks a tree that keeps changing.
A snapshot must hold all that had returned on any node, pause nobody, and cost a volume without one nothing.

## The first design, and what became of it

It came from reading the code. An epoch in the view, births in mappings and a chain of inode copies have stayed. Four parts were replaced before any was built.

| First design | Its price | What was built |
|---|---|---|
| A buffer keeps its epoch, and an edit that began in an earlier one is turned back. | Every owed edit must learn to start again, and so must an owner's update. | Two epochs for each snapshot. In the odd one nothing is planned in place, and it ends only when all earlier overwrites have. So a transaction can take whatever epoch its node knows when it commits. |
| The tree copies a node when it first changes it. | Every operation of the tree must know of snapshots, and the epoch can still change before the commit. | The commit moves the changed nodes, whose parents have all changed too. The tree has one new line. |
| Pruning compares a copy's tree with its neighbours', with a cursor. A writer must finish it first. | It is the hardest part, and a block that is overwritten behind the cursor leaks. | Each dropped block goes on a deadlist with its birth and its death, as in ZFS. It is freed when no snapshot lies between them. Every block still has one owner, which keeps `fsck` simple. |
| A second FUSE mount at `.snapshots`. | `umount` says `EBUSY`, bind mounts lack it, and a supervisor has two connections. | Bit 38 of a node id marks a snapshot's file, and the epoch lies above it. A successor needs no table. That limits the volume to 1 PiB. Bit 39 was my first choice, but far ids have it. |

Two smaller things fell out.

- **The epoch lies in the top bits of a block's version,** so inodes and nodes need no field for it. A volume without snapshots is in epoch 0, and has the bytes that it always had.
- **No snapshot ever reads an unwritten block.** So space that was set aside is written in place, and freed at once. The first design had to refuse that.

A reader takes a file's lock once, to find its inode of that time. So taking a snapshot needs a commit on each node, and no checkpoint. To read without that lock would spare writers a recall, and was not tried.

## The model

`tools/models/snapshots.pml` has two nodes, two snapshots, two overwrites, a death, deletions and pruning: 6.6 million states. With three overwrites and without the check of sums it held too, in 23.8 million.
It fails without each of six rules. I wrote it after the code, not before, and it found nothing there. At first it passed without the rule of the odd epoch: an overwrite that lands before the snapshot is ready changes
nothing afterwards. The harm is an old inode with new bytes, so each copy now has the sum of its write.

## What the simulator found

`--snapshots` enters each snapshot in the history as a look at every name and file, by a node that never dies.

| Seeds | How it showed | Cause | Now |
|---|---|---|---|
| 14 of 475 | A round that calls in space waited for a file's lock, which stops the node. | A write-back needs its deadlist. | That one lock is allowed, since its holders never wait for space. |
| 1 of 475 | A `create` said `ENOSPC`, and the snapshot had its name. | The owner had made the name. Then the epoch changed, and the asker had no block for the copy. I had taken a reserve that is filled when the pool allows for enough. | Every member fills its reserve before the first epoch, or the snapshot is refused. Each call that asks an owner adds to it. |
| 4 of 3,000 | A snapshot lacked a write of a node that was not yet recovered. | A question ends with "gone" once its node has expired, which may be before the replay. | The taker waits until the node has left the view. |

## Figures

All are from a test build, on four cores of a machine with a load of 60 to 100, so only their order means anything.

| | |
|---|---|
| Taking one, on 4 nodes under `farm` | 20 to 116 ms, in 19 tries |
| `farm`, flat out, with one taken and one deleted every 3 s | 5,300 and 6,100 operations a second, against 7,700 and 6,200 without |
| A file of 600 MiB, cold | 0.73 s from a snapshot, 0.95 s live |
| `tar` of 5,000 small files, cold | 1.43 s, against 0.83 s live. So their locks are now fetched in bulk, which was not timed on a real mount. |
| 2,000 small files, in simulated time, since then | 20.8 ms, against 18.5 ms live |

## What is left

- **Not measured:** 64 nodes at 40,000 operations a second, `farm` with one snapshot a minute on a quiet machine, and that a volume without snapshots is no slower. It pays a look at the view for each commit and each write, and a note for each changed tree node.
- **Before users may turn it on:** a tester must pass it, the manual must describe it, the promises S2, S3, S7 and S14 must be narrowed, and `tests/formats` needs a volume that has one. Until then `features enable` refuses it in a release build, and `--help` hides the command.
- **Not built:** `schedule`, and with it the deletion of scheduled snapshots for room; `exclude`; `diff`, and the example of a backup by it. A deadlist is in the order of epochs and names each changed file, which is what `diff` needs. It lacks their paths.
- **Not tested:** the simulator's `--syscalls`, `torture --rejoin`, and `torture` on a nearly full volume. Kept writes do not exist yet.
- A write-back that takes several transactions, of over 128 extents, may lie in two epochs. The snapshot then has a part of it, as after a crash.
- The limit of a transaction is still 120 blocks. Long work leaves room for the usual copies, but not for the worst of all at once, which is refused with `ENOSPC`.
- A node that has mounted a full volume has no reserve. It cannot resolve a dead node's prepared link, so that file gives `ENOSPC` there.
- A full volume empties the trash even if snapshots keep its blocks.
- If a repair finds both the view and the catalogue lost, the epoch starts again, and later snapshots cannot read the files that had changed before.
- A repair mends a file in place, so a snapshot that has the same inode shows the mended one.
- NFS handles of a snapshot's files last only while the kernel has their inodes.
