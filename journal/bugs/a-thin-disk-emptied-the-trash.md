# A thin disk emptied the trash

**Found by** a review. A shortage of 16 MiB deleted 500.

**Cause.** Everything was wanted for as long as a timer ran, and meanwhile new removals bypassed the trash.

**Fix.** Only a node that is refused itself gives, 16 MiB at first, and then tries the disk again. Removals bypass only an empty trash. Cost: a second for each doubling.

**Test.** `cargo nextest run --workspace a_thin_disk_takes_about`
