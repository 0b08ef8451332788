# The table of bad sectors had no copy

Found by a review. If its one sector was unreadable or damaged, every node failed all reads and writes, even with no entry in it. A repair emptied it, and so lost all that the spares held.
A table that the disk had zeroed passed for one that was never written, and old bytes were read without a word.

**Fix.** The feature `table-copy` (`cluster/src/sectors/table_copy.rs`). `mkfs` writes both sectors. Changes are still ordered by the table alone, since two compare-and-writes are not atomic: while either is bad, no new spare is taken.

A node may die between the two writes. To have every reader complete the copy would let one that went by the copy miss an entry within one view. So the dead node's replay does it, before its locks go.

**Cost.** Six more commands for each spare that is taken, and a read in each replay on a volume that has taken any.

**Tests:** `crates/fs/tests/fs/table_copy.rs`.
