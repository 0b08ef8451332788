# A second restore kept the directory's time

**Found by** a tester (a model). `make` and Python did not see restored files.

**Cause.** The mark for refilling outlasted its restore.

**Fix.** Only the restore that revived a directory keeps its time, also when the same user runs it again for the same path. At first a second run moved the time too, but the fault `undelete` demands that it stays.

**Test.** `cargo nextest run --workspace a_later_restore_into`
