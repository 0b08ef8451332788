# Moving directories with no lock on the whole tree

**Problem.** A directory must not end up below itself. At first one cluster-wide lock was held for every move between two parents,
while the mover climbed to the root from both and then locked its names for a second time. With 48 nodes on 8 cores and one partition after
another, moves in unrelated trees queued on it for 21 to 43 s.

| option | |
|---|---|
| Keep the lock, and do not let go of it on a farm that is merely slow | Built first. Waits of 21 s remained, and one of 30 s on 64 nodes. |
| Take it shared for moves between siblings | Any other move still stops them all. Not built. |
| **Hold the ancestors' own locks, up to where the two lines meet** | Chosen (`names/lineage.rs`). They are tried once the names are locked; if one is busy, the call starts again and takes it in order. |

In virtual time, 48 nodes each try 100 random moves as fast as they can, on a `nasty` disk (one seed):

| Directories | One lock: all done, moves made, longest call | Ancestors' locks |
|---|---|---|
| Each node has four of its own | 1.10 s, 3,049, 45 ms | no wait at all, 3,038 |
| All share four | 12.4 s, 1,219, 0.22 s | 6.8 s, 1,320, 0.44 s |
| All share sixteen | 21.2 s, 1,295, 0.31 s | 11.3 s, 1,933, **2.5 s** |

**The price is the tail** when all nodes tangle the same directories: one queue was fair, and a call that starts again joins the back of several.
It keeps the ancestors that it has met, so it ends. Half of the 2.5 s is the rule that whoever wants two directories lets go after 200 ms; without that it was 1.2 s.

**On real mounts the gain is not shown.** The fault test with 48 nodes on 8 cores (seed 81305) had a longest wait of 9.2 s before, and of 10.3 and 11.9 s after, on a machine
that was busy with much else. The long queue did not form in the run before. In the last run listings waited 11.3 s too, so renames did not stand out.

**A surprise.** With the ancestors' locks dropped as soon as they are read, the tests still pass. Nothing can move into or out of a directory's
subtree without climbing through it, and the mover has that one exclusively. They are kept all the same, so that a climb sees one state of the tree, and a circle in it means damage.
