# A counter that could not be read stayed zero

**Found by** a review. After a passing read error, what a departed node had written no longer counted, until the members changed.

**Cause.** The failed read was cached like any other.

**Fix.** It is tried again after a second. Meanwhile the page counts for nothing, and the log says so. To refuse all writes would let one bad sector stop every tree on every node.

**Test.** `counters_that_could_not_be_read_for_a_moment_count_again`
