# The sweep waited for the room that only it could make

**Found by** a tester (a model). After a repair of a bin with 28,000 files, `fsck` said clean, and the first create hung for good.

**Cause.** The repair had filled the ledgers with orphans past 26/32. Calls then wait for room, and so did the sweep. Only extents were ever shed.

**Fix.** In a ledger with more orphans than a node would list, the sweep does not wait and is not turned back, and the pool is given back to the last extent. So volumes that an earlier release has repaired come to work.

**A wrong guess.** That is not enough for a ledger that is full to its last cell: to free a file takes cells for its extents before it gives one back. Up to 256 orphans are then kept only in memory until there is room.
A crash in those seconds leaves their space to the next repair, like that of the orphans for which the first one had no cell.

**Test.** `a_node_works_off_a_ledger_that_is_full_of_orphans`, at 85% and 100%. It writes the ledger itself, so that it does not depend on what a repair does today.
