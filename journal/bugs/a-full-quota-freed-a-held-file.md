# A full quota freed a file that a program held

**Found by** a review. A job held a file by `O_PATH`, removed it, and wrote more. The held file gave `ESTALE`.

**Cause.** The node opens such a file 100 ms after its removal, if the kernel has not forgotten it by then. That relied on the sweep's grace of a second, which a full quota or a shortage ends at once.

**Fix.** The file has a *reprieve* from before its removal until it is forgotten or opened. A sweep that wants it waits for that, so that deleting still makes room at once.

**What is left.** A removal that a directory's owner makes for this node counts as another node's.

**Test.** `a_full_quota_frees_no_removed_file_that_is_held_by_its_path`
