# A file handle is stale though its file exists

**Open.** It is an error, and never another file.

## How it showed

xfstests' generic/426, 467, 477, 756 and 777 take handles, have the kernel forget the files, and get `ESTALE` from `open_by_handle_at`.

## Cause

A handle holds a node id (`fuse_encode_fh`). For an inode that it has forgotten, the kernel would ask for the name `.` in that id (`fuse_get_dentry`). But our ids stand for one name of a file on one mount,
and end when the kernel forgets them.

## Why there is no fix

Ids that last would have to be the files' own, one for all names. The kernel then settles a `rename` between two names of a file by itself, which gave [two winners](../decisions/kernel-races.md) of one claim.
`FUSE_NO_EXPORT_SUPPORT` would refuse to make handles at all, but root's node reaches its own inodes by them (`kernel/own_calls.rs`).

## Test

`a_file_handle_opens_its_file_on_another_mount`, in `tests/posix/extras.rs`, is expected to fail.
