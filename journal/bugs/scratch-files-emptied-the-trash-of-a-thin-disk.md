# Scratch files emptied the trash of a thin disk

**Found by** a tester (a model). Under half of a thin disk's storage was ever in use. Two nodes wrote scratch files and deleted them, and up to 96 of 100 files went from the trash. It took no fault.

**Cause.** Freed blocks wait 10 to 20 s before they are unmapped, and so they filled the storage. The first refusal made the trash give way at once. The hurried unmapping began 0.2 s later.

**Fix.** A node that finds the disk full asks every member to unmap what is free, and waits for the answers. The trash gives way only if the journal's next trial of the disk still fails.
A disk can have room for that trial and not for a call. So it also counts as full the third time in a row that no refused call has gained by the room.

**Options.** A fixed pause proves nothing after a large deletion. To count the bytes that were unmapped fails if the unmapping comes before the question.

**Cost.** A new question between nodes. A writer that does need the trash's storage waits about 2 s for each portion, where it waited about 1 s. So portions now double if the disk is full again within 5 s, not 2.

**What is left.** A node of 0.2.0 cannot be asked, and gets 1.5 s. No member is waited for longer than 15 s.

**Test.** `the_trash_stays_on_a_thin_disk_that_only_deleted_files_have_filled`.
