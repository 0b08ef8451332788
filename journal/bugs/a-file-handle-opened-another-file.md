# A file handle from another mount opened another file

## How it showed

While we looked into xfstests' generic/426. A handle from `name_to_handle_at` on one node, given to `open_by_handle_at` on another, opened some other file. A remount, as under an NFS server, does the same.

## Cause

The kernel makes a handle of an inode's node id and generation. Every mount counted its node ids up from 1, with a generation of 0.

## Fix

At first a mount went on from a random 63-bit number, so that such a handle gave `ESTALE`. Now it [opens its own file](file-handles-do-not-last.md).
The root's id is fixed by the kernel, so its handle opens the root of any mount.

## Test

`a_file_handle_from_another_mount_never_opens_another_file`, in `tests/posix/extras.rs`.
