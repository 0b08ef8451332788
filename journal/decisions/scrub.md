# Checking a volume while it is mounted

**Problem.** `fsck` needs the whole farm stopped. A bad sector under a frame, or a damaged inode that some node still has cached, was found only when a job needed it.

## Who reads

| | For | Against |
|---|---|---|
| The command, with a session of its own | No load on a node's thread | It needs the disk's secret and an initiator name that the array admits. It would still need a node, to bring blocks home. |
| The command walks the mount, and asks about each file | Paths come free | Every file would pass through the kernel's caches and the lock cache, and push out what jobs use. |
| **A node, in steps that the command asks for** | `scrub DIR` needs nothing else. The node keeps no state, so either may die. | Chosen. |

A step travels as the name of an extended attribute, as the counters do. The verifiers are `fsck`'s, in place. To move them to `format` was planned, but the walk of a tree reads the disk, and that crate must not.

## Locks

To hold each file's lock while it is read would make a writer wait for the scrub's reads. To take none would miss what is only in a journal, and take every file that changes for damaged.

So the lock is held only to bring the file's blocks home. The reading has none. **Whatever it finds is read again under the lock,** and only that counts. A version of a tree node is named by its parent, so a
reading without findings was of one version of the file. A block that looks free is judged with the group held and then the file, never both, and counts only if the file has not changed.

The lock is given up again unless the node had it before. Otherwise one scrub would replace the whole lock cache, and every later writer would have to recall the scrubbing node.

## Wrong guesses

- The saved place was first named for the disk's URL and the directory's inode. The root has the same inode on every volume, so after a new `mkfs` a scrub would have gone on from the old place, found those
  files gone, and called the volume sound. It is now named for the volume and the file's id.
- A name whose inode would not load was looked up again, and checked again if it still stood. That never ends for a directory whose permissions are remembered, since its lookup loads no inode.

## Not covered

Data has no checksums yet, so only a read error shows. Journals and ledgers are in constant use, and are not read.

## Beside a farm

On `b1045b87`, one of 64 nodes scrubbed beside `farm` at 40,000 a second: once for 8 s, and once for 18 s with `--rate 2G` while six others were killed. **Neither raised an alarm,** but they got through only 1,666 and 4,130 of 141,000 files.
The host [was overloaded](../checks/speeds-with-caches.md) with or without a scrub, so the aim of under 1 ms more at p99 could not be judged.

On a less busy host, one pair of runs had a p99 of 41.5 ms with a scrub and 33.8 without. That host's noise is of the same size. The scrub checked 12,383 files in 8 s, with no alarm.
