# A program that another node has renamed keeps its old path in `/proc`

**Fixed.** It is **outside** on a silent node, in a race with a lookup, and after a `remount,ro`.

## How it showed

Found by an independent tester. One node ran a program, and another renamed it. `/proc/PID/exe` gave the old path. Once that name had been looked up it also said "(deleted)", even after a `stat` of the new one. A rename on the same node, or on tmpfs, gives the new path.

## Cause

The link goes by the kernel's dentry, which nodes move only for a directory.

## Fix

**The node repeats the rename on its own mount,** and answers it without changing anything (`fuse/src/calls/dentries/repeats.rs`). The real rename waits for that as a directory's does, and so [takes the turn](../decisions/renames-take-turns.md).

- Only a file that another node has open costs anything, whether it runs or not. The rename has the file's lock, whose grant says if there is a pin elsewhere. At first only programs were followed, found by their execute bits.
- The repeat's lookup of the old name gets the program's inode. That of the new name says `ENOENT`, or `ENOMEM` if somebody has opened the file by it meanwhile, which ends the repeat and costs no dentry its name.
- No successor carries a repeat out. It has `RENAME_WHITEOUT`, which every release refuses. An exchange of two open files cannot, so it names a group of its own, for which root's exchanges are refused. That takes `CAP_SETGID`.
- A mount with `--read-only` is now made with a writable superblock, as one that replaces a dead mount always was. The repeat goes through a private, writable copy of the mount.
- A program that leaves a mount with `--subdir` shows as deleted.

A repeat between two directories keeps the mount's lock for renames while it waits for a slow call in either, and so [holds up such renames on its node](the-parent-of-a-moved-directory-is-out-of-reach.md).

## Why only Linux can end the rest

[The terms](../decisions/what-counts-as-outside.md) say what counts. This holds for 6.1, 6.12 and 7.3, and for the links in `/proc/PID/fd` too.

**The path.** `proc_exe_link` takes the open file's dentry, and `d_path` prints it. Neither calls FUSE, and neither can fail or wait on its account. So the dentry must have moved before the rename returns.
FUSE calls `d_move` nowhere, and `d_splice_alias` moves only directories. That leaves a rename in this very kernel.

| Lever | Why it fails |
|---|---|
| A notification | None moves a dentry. `INVAL_ENTRY` and `DELETE` unhash it, which gives the old path and "(deleted)". Nothing hashes a file's dentry again. |
| The node repeats the rename on its own mount, and answers that without doing anything | That is the fix. But it needs the directory's lock. A call that has that lock can look up the old name first, and must be told `ENOENT`, which unhashes the dentry for good. Only a false error would keep it. The request does not say whether its caller has the lock (term 5), so no lookup can be made to wait. Likewise a dentry that has been given under the new name must be unhashed, or the repeat given up. |
| It does so before the real rename, which waits | The path is then false until that is made, and nodes that rename in one directory wait for each other's locks. And a paused machine repeats nothing, so the rename must wait for ever (term 2) or leave it wrong. |
| Refuse to rename what another node has open | That is how programs are installed, and logs rotated (term 1). |

After `mount -o remount,ro` the kernel makes no rename on any mount of the file system (`mnt_want_write`). The same holds for `--read-only` where a container forbids `fsopen`.

**The smallest change** is a notification of a rename, which calls `d_move`. A paused machine would still show the old path, as [`getcwd` does](getcwd-on-a-paused-node-shows-the-old-path.md).

**NFS** and **CephFS** move a file's dentry only for their own renames, so they show the same.

## What is left

A FIFO, a device and a descriptor with `O_PATH` send no `OPEN` and pin nothing, so their links in `/proc/PID/fd` keep the old path. A lever exists: repeat every rename on each node that may have looked the file up.
Then each rename of a file that another node has merely seen would take the turn and wait for that node. It was not built.

An `open` that has found the old name before the rename, and whose request comes after it, keeps that name too. That is the race with a lookup. A reload widens it: the calls that have waited for the successor go on while the repeat is made.

## Test

`tests/coherence/programs.rs` and `tests/rejoining/paths.rs`. [renamed_program.py](../../tests/known-bugs/names/renamed_program.py) is now a guard. The race has no test.

## On a gateway

To repeat the rename of any open file made Samba delete a newer file of the old name, which two tests showed. [That guard](samba-deleted-a-newer-file.md) goes by the old path of Samba's descriptor.
So a mount with `--export` repeats only the renames of programs that it runs, and `/proc/PID/fd` keeps the old path there.
