# Small files were charged wrongly

**Found by** a tester (a model). At the limit `fallocate` gave a small file a block, and `truncate` within the inode was refused.

**Cause.** The first charged nothing, and the second a block that it did not need.

**Fix.** The block is charged when the bytes leave the inode. The test covers only `truncate`.

**Test.** `cargo nextest run --workspace at_the_limit_a_small_file`
