# Writing into space set aside, when the volume is full

**Problem.** `posix_fallocate` promises that later writes will not fail for lack of space. With a volume filled by preallocation, 180 of 384 writes of 4 KiB into
such space got `ENOSPC`. The blocks were there. But writing part of an unwritten mapping cuts it in up to three, and a buffered write reserves for the tree
nodes which that could take at worst: two or more, where nearly always it takes none.

| option | |
|---|---|
| Have `fallocate` set the tree's worst case aside as well | A mapping for every block is about 0.5% more, but it has to be held on the disk, for each file, by a new kind of record. |
| Keep some blocks back on each node, for this only | Simple, and enough for writes in order. Scattered writes use up any fixed number, so it is no promise. |
| **When the reservation is refused, write at once with none; if the tree is then full, fill the extent with zeros so that it need not be cut** | Chosen. It changes nothing until the volume is full, and needs no space. |

Only the last was built. The others fail on paper, and speed is not at stake.

**The price.** Each such write first waits to be refused, which takes a round of all nodes, and then for the disk. The zeros fill only the extents that the write touches,
and an extent is at most one allocation group. An extent that reaches past the file's size cannot be filled, since nothing written may lie there; appending to it adds one mapping in all.

**Why it was missed.** The simulation allows `ENOSPC` whenever the volume is nearly full, and every other test had filled it only by writing.
