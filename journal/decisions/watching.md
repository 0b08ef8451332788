# Watching a cluster

**The problem.** People look at a cluster when it is stuck, and the only window on a node was an attribute of its mount,
which hangs just then. The log named locks by their keys, as in `lock 5:0 has waited 3.0s`.

**How `allmend top` reaches the nodes.** Joining as a member would take a slot, and would make a paused `top` something
to be fenced. Going through the metrics port would need that port on, its address on the disk, and paths served to
anyone. So the nodes' own port admits *visitors*, with the same handshake. A node computes nothing until it is asked.

**Paths.** An inode does not record its name, and finding one on the disk takes the very locks that are stuck. But the
FUSE layer already remembers the name by which the kernel reached each file. It did so only for names that the kernel
may cache, which a contended file's are not; now it keeps those too. Such a path can be out of date, so the inode's
number is always beside it. A node that has yet to reach the file has none, and `top` borrows another node's.

**Heat.** The lock layer's counts ran from the mount, so yesterday's hot file would have hidden today's. Reading them now
clears them, and a node keeps the result for 400 ms so that two watchers do not spoil each other's rates. Counting
handoffs alone would also have missed the hottest directories, whose locks stay with a holder. Those are counted by the
nodes that ask, in an entry that they look up anyway.

**Metrics** are a table of names and a dozen lines that print them. The layers already count, in plain integers, and a
client library would have meant copying each count into its types. `promtool` checks the result in the tests.
