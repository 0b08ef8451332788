# Room in the ledger

**Problem.** A ledger has 12,000 to 256,000 cells. Calls checked for room before they locked anything, and reserved none. A review
showed by arithmetic that any number could pass the check together; 120 truncations of 128 extents each then aborted a node in a test.
The same check refused every `unlink`, `rename`, `truncate` and `fallocate` once a quarter of the cells were open orphans.

- *Reserve the worst case at the start of each call.* That is 128 cells or more, so some twenty calls waiting for a dead node's locks would
  hold up all the others.
- *Wait for room in the commit.* Room is made by giving spare blocks back. On a full volume those can all be reserved by calls that
  queue for the locks of the one that waits.
- *Refuse the commit, and start the call again.* Chosen, on paper. An edit that is dropped has done nothing, and calls already start again when the
  pool is short. The commit also knows whether it lists an orphan at all, so calls that list none are never refused for that.

A write-back cannot start again, and nor can the transaction that settles a name in doubt. They have the last sixteenth of the cells to themselves,
and if even those are full they wait in the commit.
They seldom need any: a block that is taken from the edge of an extent needs no cell.

**The limit on open orphans stays,** at a quarter: 64,000 a node with the 256 MiB journals of a large volume. Lifting it means listing orphans
in blocks taken from the pool, and then deleting needs space. So that closed files can still be deleted, other orphans get 1/32 of the cells on top of
whatever the last sweep had to leave.

**A second overflow.** An edit judged how many ledger pages it could change by how many there were, but the ledger can grow before it commits. A
test made a transaction of 134 blocks that way, where the journal takes 96. Such an edit is now turned back too, and a write-back assumes the
worst: it maps some 16 pieces in a transaction.
