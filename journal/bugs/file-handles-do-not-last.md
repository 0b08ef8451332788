# A file handle was stale though its file existed

## How it showed

xfstests' generic/426, 467, 477, 756 and 777 take handles, have the kernel forget the files, and got `ESTALE` from `open_by_handle_at`. NFS-Ganesha said `NFS4ERR_STALE` after a publish by rename.

## Cause

A handle holds a node id (`fuse_encode_fh`). For an inode that it has forgotten, the kernel would ask for the name `.` in that id (`fuse_get_dentry`). But our ids were counted, and ended when the kernel forgot them.

## Fix

[Node ids are worked out from their files](../decisions/file-handles.md). We had believed that this takes one id for all of a file's names, with which the kernel settles a `rename` by itself and gave
[two winners](../decisions/kernel-races.md) of one claim. It does not: a file can have many ids that all lead to it.

## Test

`tests/workstations/handles.rs`, and `a_file_handle_opens_its_file_on_another_mount` in `tests/posix/extras.rs`. The five xfstests have not been run again.
