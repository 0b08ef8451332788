# A damaged quota file deleted for good

**Found by** a tester (a model). A node that could not read the quota file kept nothing. By reading, its repair emptied the trash.

**Cause.** No policy meant to keep nothing.

**Fix.** Such a removal fails, and so does whatever a limit might have refused. Records whose tree is unknown stay restorable, and their number is not given out again.

**Test.** `cargo nextest run --workspace a_damaged_quota_file_and_its_repair`
