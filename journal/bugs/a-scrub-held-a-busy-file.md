# A scrub held a sound, busy file for seconds

**Fixed.** Found by a tester (a model).

**How it showed.** A job overwrote blocks of an image that lay in 30,000 pieces, on a disk of 2 ms. Beside a scrub on another node its writes waited for 2.3 s, again and again.

**Cause.** A block that changes under the unlocked reading looks damaged. The scrub then read all 2,048 blocks of its step again while it held the file, one command for each.

**Fix** (`scrub/src/node.rs`). Only the stretches that have failed are read again, and at most 32 while the file is held once.
If the unlocked reading has met a flaw in the tree, it may have left blocks out, so it counts for nothing. That step then takes 64 blocks, under the lock.

**Cost.** Below a tree node that really is damaged, a scrub goes in those short steps.

**Left.** A file whose tree changes under its first step has that whole tree read under the lock, once. Its counts can only be checked together.

**Tests.** `a_job_that_overwrites_a_file_in_many_pieces_hardly_waits`, in `crates/scrub/tests/scrub.rs`. The one after it shows that damage is still found, and counted once.
