# In a directory that another node had moved, `..` and getcwd led to the old place

## How it showed

A job worked in `shot/work`. Another node moved that aside and started the shot afresh. The job's `rm -rf ../tmp` then removed the new shot's files, and `make` wrote
to the new shot through `$(CURDIR)`. Once anybody on the node had looked at the old name, `getcwd` failed for good. A rename could get a needless `EINVAL`. `/proc` showed the old path too. No race was needed.

## Cause

The kernel resolves `..` and `getcwd` by the directory's dentry, and sends no request. Nothing told it of the move, and under the new name it was given another inode.

## Fix

Only a lookup that is answered with the same inode moves a dentry. Giving every lookup that inode had failed before: the move only tries its locks, so programs got `ESTALE`.
Now only the node's own lookups get it, and they can try again.

A rename of a directory tells every other node (`fs/src/names/moves.rs`), once its locks are released. One whose kernel has the directory drops its dentry. If the kernel then
forgets the inode, nobody was using it. Otherwise a thread of the node walks to the new name (`fuse/src/calls/moves.rs`). The rename returns when all have followed.
That was not enough for [a slow node](a-slow-node-follows-a-moved-directory-late.md), whose file has the present rules.

## Test

`tests/coherence/moving.rs`. The simulator's kernels follow too.

## Cost

A new message in version 5 of the protocol. Renaming a directory takes a round trip to every node, and up to half a second when one has just died. Files are renamed as before.
On four nodes and a busy machine the median was 230, 216 and 150 µs, against 40, 38 and 33 µs for `548bb41`. That includes the lookups that timeouts used to spare.
Other nodes detach what they have mounted below the directory at once, and not at their next lookup of the old name.
