# Growing a mounted volume

**The problem.** Every address followed from numbers that `mkfs` fixed: the root inode lay just after the last group's
header, and the groups just after the last journal. Nodes check each block number against the geometry, so one that met
a block in a group that it had not heard of would call a sound file corrupt, or refuse to replay a sound journal.

## Where new things go

| option | |
|---|---|
| Reserve journals for every possible slot | Free on a thin disk, but 64 GiB on a thick one for 256 spare slots. |
| Put new group headers inside their groups | No limit, but the search for room reads 64 headers with one command. |
| Take journals out of the files' space | Needs 256 MiB in one piece, which an old volume does not have. |
| **Reserve only the tables, and append the rest** | Chosen. The room is never written: at most 0.4% of a small volume, and 61 MiB of 200 TB. |

The price is a limit, 16 times the first size, and that more slots need a larger disk. The view and the control sectors
are made for every possible slot at once, so the code that decides who is alive never sees a number change. Each mount
reads all those sectors, which is why there are at most 256 spare ones. The lock table keeps its first number of
partitions: with four a slot and at most four times the slots, that is still one for each node.

## How nodes learn of it

Reading the superblock again on meeting a strange block would have put a wait into checks that are synchronous, in
trees, ledgers and the replay. A lock that every node holds shared would have put a lock on every call. Instead the
superblock is written twice, to *lay out* and to *open*, and between the two every member reads it. A call pays one
branch, to find the newest geometry.

The first design had `allmend grow` mount the volume itself. That fails in the one case where slots are wanted, when
none is free, so it asks a mounted node, and mounts only if there is none.

The replay now reads the superblock each time, because a node that is still joining may recover one that knew more.
So a damaged superblock now holds up recoveries, as it already held up mounts, until `fsck --repair` has restored it.
(Later a mounted node came to fall back on the superblock that it knows: see [bugs](../bugs/README.md).)

## What the tests catch

81 cases (a kill, a loss of power, a pause, a second grower, a crash of the disk and of everything, at each of 11
steps) ran with 60 seeds each, and found no bug. To see whether they could, each rule was taken out in turn:

| without | tests that fail, of 8 |
|---|---|
| telling the members | 7 |
| the lock | 1 |
| the second write: opening at once | 1 |
| reading again after joining | 1 |
| reading again before a replay | 1 |
| `fsck` accepting a copy that is a step ahead | none: the random power cut had always come too late. It has its own test now |
| flushing after reading the superblock | none. The rule is kept by argument alone |

The change of layout nearly disarmed the fuzzer's old findings, which pick sectors by their index among those in use.
They still passed, and would have been aimed at spare slots; the fuzzer now leaves those out.
