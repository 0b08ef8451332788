# Ganesha keeps a moved directory's old parent

**Found by** a tester (a model).

**How it showed.** After another node has moved a directory, NFS's `LOOKUPP` of it leads to the old parent.

**Cause.** Ganesha keeps each directory's parent, whatever its settings say, and does not ask the node.

**Fix.** None: the node is not asked. With `Entries_HWMark = 1` the test passed its one run. That was undone, since it only makes Ganesha evict sooner: a directory that is still in its cache keeps its parent.

**Test.** `over_nfs_a_directory_that_another_node_has_moved_has_its_new_parent` in `tests/workstations/gateways.rs`, which is expected to fail.

## Why only Ganesha can end it

[The terms](../decisions/what-counts-as-outside.md) say what counts. The path was followed in 5.9. In 15.13 the constant and `mdc_get_parent` are as there, but for its locks.

**The path.** `nfs4_op_putfh` finds the directory in the cache (`mdcache_locate_host`), and wants no attributes. `nfs4_op_lookupp` calls `fsal_lookupp`, `mdc_lookup` and `mdc_get_parent`.
That returns the stored handle if `parent_time` is 0, which it is whenever `expire_time_parent` is -1. The VFS back end has that as a constant. So the request is answered with no system call on the moved directory.

| Lever | Why it fails |
|---|---|
| `Attr_Expiration_Time = 0`, `Dir_Chunk = 0` | Both are set. `mdc_lookup` deals with `..` before it looks at either. No setting reaches `expire_time_parent`. |
| `Entries_HWMark = 1` | It is a goal for eviction, and no limit. |
| The upcall `FSAL_UP_INVALIDATE_PARENT` | The VFS back end makes none, and D-Bus has no method for it. |
| Say `ESTALE` once, so that Ganesha drops the entry | The node is not asked between the move and the `LOOKUPP`. |
| Give a moved directory a new handle | A client that has the old one still gets the old parent. |
| [Our module](../decisions/gateway-modules.md) | Ganesha makes none of these calls through the dynamic linker. |
| Remove the export, or restart Ganesha, at each move | Every client loses its locks for another's `mv` (term 1). |

**The smallest change** lets a setting turn the stored parent off. An `expire_time_parent` of 0 is not enough, since `mdcache_is_parent_valid` counts whole seconds.

Linux's **NFS** client sends no `LOOKUPP` for a path. It goes by its own dentries, as does **CephFS**, so with any server `..` is the old parent until the new name is looked up.
