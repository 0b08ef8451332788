# When the disk refuses data that a `write` has already accepted

**Problem.** Node A has buffered writes, and an `fsync` on node B recalls the lock. The disk fails A's data write at every attempt. A dropped
the buffer and told only its own descriptors, so B's `fsync` succeeded without the data. A review found this, and a bad range on
the simulated disk showed it. The options were weighed on paper; only the last was built.

- *Keep the data and retry.* Nothing is lost if the fault passes, but the initiator has already retried. For a sector that stays bad
  the lock never leaves A, every node that looks at the file hangs, and A cannot unmount.
- *Write it elsewhere.* That cures one bad sector, but needs space that an overwrite has not reserved and a list of bad blocks,
  and does nothing for a thin disk that is full. Arrays remap sectors themselves.
- *Stop the node.* Right, since a dead node's unconfirmed writes may be lost. But one sector takes down each node that touches it.
- *Send the error along with the lock.* It reaches only the next holder, who may only be running `ls`, and dies with that node.
- *Count it in the inode.* Chosen. The count is committed before the lock can go, so it reaches every node and survives them all.

A second number says how much of the count has been reported. A handle starts from that number, so one that is opened after the
loss still hears of it unless an `fsync` already has. Then a file that has been written afresh can be synced again. Linux treats
local files much the same way. A successful `fsync` pays one comparison, on an inode that it had in hand.

**Since then** bad sectors are [replaced by spares](bad-sectors.md), and this is what happens when none is left.
