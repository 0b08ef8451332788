# Spared files pushed out the trash

**Found by** a tester (a model). After the kill of a node with `--rejoin`, a volume that was 88% full lost three quarters of its trash.

**Cause.** Deleted scratch files are spared for a successor for a minute. They took the volume over 99%, at which the trash gives way unasked.

**Fix.** While the first member knows of such a death, and for 15 s more, the trash gives way only to a call that lacks space. That takes the spared files first.

**What is left.** After a reload of several nodes at once, they presume a death of which the first member may know nothing.

**Test.** `the_trash_does_not_give_way_to_deleted_files_that_are_spared_for_a_successor`
