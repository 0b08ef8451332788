# The cache ignored a container's limit on memory

**Found by** a review.

**How it showed.** It was not seen. The cache gave way only when the whole machine was short.

**Cause.** The node read only `/proc/meminfo`.

**Fix.** It also reads the limits of its control group and of those above, and counts their page cache as free.

**Test.** The unit test in `cli/src/memory.rs`, on made-up files.
