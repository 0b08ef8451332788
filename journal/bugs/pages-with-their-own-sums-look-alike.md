# Pages that end in their own CRC32C look alike

Found by a review. A CRC over some bytes and their own CRC is a constant. So all pages of a program that sums them so have one checksum, and a lost write of one gave the old page.

**Fix.** A write with a block that has that constant is read back, as [metadata is](a-lost-write-of-an-inode-gave-old-bytes.md). Test: `a_lost_write_of_a_page_that_ends_in_its_own_sum_gives_no_old_page`.

**Cost.** Such programs pay a read for each write. All data is summed once more on the node's thread, which by [the roofline](../decisions/data-checksums.md#the-roofline) is 18 to 93 µs a MiB. It was not measured.

**Left.** A page that the array puts in another's place passes there: `nor_does_a_misplaced_one_pass_for_its_victim` is expected to fail. A CRC32C with another start value has another constant, and is not read back.
To mix the block's number into the sum would not help, since the sum of the bytes is the same. It takes a sum that is not linear, so a feature flag and two kinds of sums in one file. That was not built.
