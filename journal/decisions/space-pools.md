# Space: pools in ledgers, not held groups

**Problem.** At 95% full, with nodes dead, freeing must not deadlock with writers who starve. And on a render farm nearly
every file is deleted by another node than the one that wrote it.

## Options

*A node holds groups, allocates from their bitmaps, and queues frees for other groups.* This was the plan. Working it
through for the farm showed two faults before any code existed. A frame's blocks lie in its writer's active group, which is
always in use, so a try-lock to free them always fails and the queue only grows; if frees may instead take the group, 64
nodes draining into 64 groups make up to 4,096 handoffs a round. And a buffered write pins the group that its space is in,
so giving a group back means writing files back, under inode locks: the forbidden order again.

*A node owns a pool of extents, recorded in its slot's ledger.* The reserve and the pending frees turn out to be one thing:
space that belongs to the slot. A free goes into the pool and is reused from there, with no lock. A group is locked only for
a trade, by a task that holds nothing else. Chosen. The first option was not built, so there are no figures for it.

With pools, `farm` at 40,000 operations a second and `private` at 250,000 both show fewer than five trades a second over all
64 nodes once they are warm.

**The price.** Every transaction that allocates also changes a ledger page (about 50 bytes of journal). A ledger can fill,
so callers may have to [make room](ledger-room.md). And near the end of the space, what is free lies in 64 pools, so
`ENOSPC` takes a round among all nodes.

## Unlinking only lists an orphan

Freeing at once when nobody has the file open would be a second path to get right. With one path, deleting a terabyte
returns at once and `unlink` never touches the allocator. The sweep waits a second, because `open` is two requests to FUSE,
and a file replaced between them would otherwise give `ESTALE`. The price is that `df` lags by that second; a writer who
needs the space does not wait for it.

## Wrong guesses

- *One call-in at a time is enough.* Each starving call queued for its own round. On 16 nodes writes waited up to 44 s, which
  torture reported as a hang. Sharing each verdict brought that to 9 s, and sharing the rounds to [one or two](full-volume.md).
- *What a round turns up can lie in the pool until there is enough.* The next node's round called it in again, and the
  simulator saw `ENOSPC` with space to be had.
- *Hints could live in a shared summary block.* That block would need a lock, and a dead holder would stop all allocation.
  Group headers lie side by side instead, and are read without a lock.
