# A second link of an `O_TMPFILE` said `ENOENT`

**How it showed.** A tester (a model) linked such a file twice on one node. The second call failed every time, while `fstat` showed one link.

**Cause.** A new name gets a new inode, so the descriptor's own kept a count of 0, for which `vfs_link` refuses without a request.

**Fix.** The first link stores the count in that inode before it returns, as a removal does.

**Test.** `a_file_that_was_made_without_a_name_can_be_given_two`, in `tests/coherence/linking.rs`.

**Cost.** That link takes up to 40 ms longer. A single-user mount cannot do it for a link into its root.
