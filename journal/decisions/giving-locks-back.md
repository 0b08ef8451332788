# Giving a dead node's advisory locks back

One kill of a node failed every job that held a lock. HDF5 takes a shared `flock` to read, so that included mere readers. A lock may come back only on proof: one that was taken and released meanwhile is a conflict, and so is not knowing.

## Options

Only the last was built. The others were judged by reading.

| Option | Why not |
|---|---|
| Take the lock again if it is free. | It misses a lock that came and went. |
| Count locks in the inode. | Each lock would cost a commit and the file's exclusive lock, and read-only mounts cannot write. |
| Have the keepers note that the file's turn has moved. | Every other reader takes the turn too, and keepers' tables get rebuilt. |
| Keep the locks for some seconds. | That keeps rivals waiting, and says nothing of longer absences. It [has since been added](retained-locks.md) on top. |
| **Each node remembers what it has found free, and the successor asks all.** | It costs a lock one entry in a map and one record in the tables, and no message. |

## The proof

Time is counted in views. Nobody passes over a node's locks before a view in which it has expired, so only later grants count.

The hard part is the witness that has gone. The first idea, to demand an unchanged membership, loses every lock when two nodes die together. So a node finds a lock free only while its own view trusts it, and each node keeps a history of its views.
A node that has gone is harmless if the members' histories have every view since, and none trusts it.

An `F_GETLK` that finds the range free counts as a conflict, since its caller may take the holder for dead.

The table of locks gets additions before removals, so a kill in between leaves too much, and the request is sent again. A handle's end does not touch it: a process that is ending drops its handles, and that would have looked like unlocking.

## What it costs

`farm` takes no advisory lock, so it sends and commits nothing for this. A successor that has locks asks each member once.
The wait of a walk for its directory's changes came with it. On 16 nodes at 3,000 a second, an operation made 0.41 disk writes with that and 0.42 without, and 4.0 and 4.2 messages. Overload spoilt three runs of four, so this shows only that the cost is small.

## What is left

- Any node's leave or upgrade during the absence loses all the locks. It could pass its memory on.
- Older releases grant locks while suspected. The proof would miss that if the cluster's last such node did so and then died, all within the absence.
- A successor with locks waits for each silent member until that answers or is fenced.
- There is no spin model of it.

The tests are in `tests/rejoining/locks.rs`. They were seen to fail with no lock given back, with every lock given back, and with the check for a witness that has gone left out.
