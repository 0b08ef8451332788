# A thin disk stayed full for a minute after a fence

Found by a tester (a model): 120 MiB were deleted from 200 MiB of storage, and writes said `ENOSPC` for 54 s.

**Cause.** Deleted files are spared for a successor that may have them open. A full volume ended that, and a full thin disk did not.

**Fix.** While any node finds the disk full, only files that were seen open are spared, as under a full quota. A job of the fenced node that had another open gets `ESTALE`.

**Test:** `a_deletion_makes_room_though_a_node_that_may_rejoin_has_just_died`.
