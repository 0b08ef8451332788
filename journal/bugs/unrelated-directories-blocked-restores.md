# Unrelated directories blocked restores

**Found by** a tester (a model). One user's listings kept root from restoring a file.

**Cause.** Each job held every removed directory of the tree, against one limit for all.

**Fix.** A job holds only those on its path. Each user is assured a share, and four searches run at a time.

**Test.** `cargo nextest run --workspace a_user_who_has_taken_all`
