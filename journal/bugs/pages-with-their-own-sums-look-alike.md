# Pages that end in their own CRC32C look alike

Found by a review. A CRC over some bytes and their own CRC is a constant. So all pages of a program that sums them so have one checksum, and a lost write of one gave the old page.

**Fix.** A write with a block that has that constant is read back, as [metadata is](a-lost-write-of-an-inode-gave-old-bytes.md). Test: `a_lost_write_of_a_page_that_ends_in_its_own_sum_gives_no_old_page`.

**Cost.** Such programs pay a read for each write. All data is summed once more on the node's thread, which by [the roofline](../decisions/data-checksums.md#the-roofline) is 18 to 93 µs a MiB. It was not measured.

**That was not enough.** A page that the array put in another's place passed there. To mix the block's number into the sum would not help, since the sum of the bytes is the same.
With the feature `strong-sums`, new sums are XXH3, which is not linear, and nothing is read back or summed twice. Test: `nor_does_a_misplaced_one_pass_for_its_victim`.

Nothing records a sum's kind, and either passes. That halves the odds against damage, to one in 2³¹, and an older block is summed twice when it is read. A flag in the inode would avoid both, but a database
that is older than the feature would then never gain by it.
