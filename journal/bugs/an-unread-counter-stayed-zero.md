# A counter that could not be read stayed zero

**Found by** a review. After a passing read error, what a departed node had written no longer counted, until the members changed.

**Cause.** The failed read was cached like any other.

**Fix.** It is tried again after a second. Meanwhile the page counts for nothing, and the log says so. To refuse all writes would let one bad sector stop every tree on every node.

**Test.** `counters_that_could_not_be_read_for_a_moment_count_again`

## To count it for nothing was wrong too

**Found by** a tester (a model). Counters have signs, so a read error of 2 s made an empty tree 180% full, and a create said `EDQUOT`. And a node that mounted while its own page was unreadable wrote a blank one over it, after which the tree took twice its limit.

**Fix.** A poll gives a read error the usual 10 s. After that the sum has a gap, and a call that needs an allowance gets `EIO`. A node that cannot read its own page has no copy of the quota file, and refuses each transaction that would change a counter.
It tries the file again at each such call. What it cannot refuse, such as a write-back, it counts in memory, and commits once it has the page; a crash before that leaves the count to `fsck`.

**Options.** To fail the mount is simpler, but shuts a machine out for a fault that touches only some trees. To grant what fits in the partial sum keeps trees working, but lets them pass a limit by any amount.
That is done only for a corrupt page, which will not come back. A call that does not fit then gets `EIO` and not `EDQUOT`. A node's own corrupt page is still replaced by a blank one, with a line in the log, and the tree is miscounted until a repair.

**Cost.** The reason above still holds: a sector that stays bad stops all growth of limited trees. Lifting their limits ends that without an unmount, unless the sector is that of a node which mounted after it went bad.

**Tests.** Those of `quotas::unreadable`. The last, of a node's own corrupt page, is expected to fail. Only a count of every inode can bring that page back. To treat it as unreadable would keep that slot's nodes from
deleting in any tree until a repair, and to leave it unwritten would lose their later use too.
