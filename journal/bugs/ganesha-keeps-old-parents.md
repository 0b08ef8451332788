# Ganesha keeps a moved directory's old parent

**Found by** a tester (a model).

**How it showed.** After another node has moved a directory, NFS's `LOOKUPP` of it leads to the old parent.

**Cause.** Ganesha keeps each directory's parent, whatever its settings say, and does not ask the node.

**Fix.** None: the node is not asked. With `Entries_HWMark = 1` the test passed its one run. That was undone, since it only makes Ganesha evict sooner: a directory that is still in its cache keeps its parent.

**Test.** `over_nfs_a_directory_that_another_node_has_moved_has_its_new_parent` in `tests/workstations/gateways.rs`, which is expected to fail.
