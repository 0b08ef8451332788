# An O_PATH descriptor does not keep a file that another node removes

**Fixed,** but for [a silent node, and holders that it cannot see](#what-is-left).

## How it showed

A second after another node had removed the last name of a regular file, `fstat` of an `O_PATH` descriptor and opening it through `/proc` said `ESTALE`. So does changing the
mode, the times or the extended attributes of an open FIFO or a working directory that has been freed. [An open directory is kept](a-removed-open-directory-said-estale.md).

## Cause

`O_PATH` sends only a lookup, so the node cannot tell such a descriptor from an inode that is merely cached. Nor does the open of a FIFO send more (`fifo_open`), or a `chdir`.

## What was tried

Keeping every file until the kernel forgets it: each that another node had ever looked at then counted as open, and `unlink` said `ENOSPC` (`tests/known-bugs/names/fifo_pins.py`).
Answering with the last known attributes would show a size that may be out of date, which is worse than the error.

`do_dentry_open` gives a file with `O_PATH` an empty table of operations (`f->f_op = &empty_fops`) and returns, so no request says that such a descriptor exists. The one sign is that the kernel does not forget the inode
when it is asked to. That was built: 0.1 s after a file's lock had left, the node asked the kernel to drop the inode (`FUSE_NOTIFY_PRUNE`), and held the file open for as long as it would not. The descriptor then kept its file.
But an `inotify` watch holds an inode too, and the kernel ends the watch only when it removes the file itself. So any watched file that another node deleted was never freed, and counted as open against whoever had deleted it.
It also needs Linux 6.18, costs the kernel its inode of every file that another node changes, and loses the race with a sweep on a slow node or a full volume. It is not in use.

## Fix

Each sweep first asks all nodes which of its orphans their programs hold (`fs/src/held.rs`). A node whose kernel has such an inode looks through the descriptors and the working and root directories in `/proc`.
A file that is held counts as open, and is asked about again within 4 s. The answer takes no lock and leaves no state, so an adopter or a successor needs nothing more. A watch or a cached inode holds nothing.

The first version asked nobody about a file whose lock no other node had wanted. But a directory's owner answers lookups without that lock. It showed when the new tests also passed on the old program:
the same mistake had been ending such a file's grace. The owner now notes what it has shown.

| Not built | Why |
|---|---|
| Let each lookup register, and send `FUSE_NOTIFY_DELETE` | That ends a watch only while the dentry is still hashed, and any lookup of the name unhashes it. It also waits for the directory's lock, and can then hit the name's next file. |
| Ask only the nodes that are present in the file's directory | It misses a file that was moved before it was removed. |

## What is left

A node that is silent, or takes over 5 s, is not waited for, since space must come back. A node sees no program that it may not trace, no thread with its own table of descriptors, and no descriptor that is in a socket.
A user at his limit of deleted open files has what he deletes freed at once. Such a file gives `ESTALE`, though `fstat` [answers](a-removed-fifo-shows-old-attributes.md).

## Test

In `tests/coherence/removing.rs`, `a_descriptor_that_only_holds_a_path_keeps_a_file_that_another_node_removes` and `an_open_fifo_can_be_changed_after_another_node_has_removed_it`, which were expected to fail,
and `a_working_directory_that_another_node_removes_stays_until_its_job_ends_though_it_is_watched`. The tests of freed files now hold them where no node looks (`unseen`), and assert what they did.

## Cost

A sweep of files that another node has ever asked for sends a message to every node. It then pauses for 10 ms a member, up to 2 s, so on 64 nodes space comes back up to 0.64 s later, and a node gets at most 100 questions a second.
The searches [cost far more than was thought](searches-for-holders-starved-the-farm.md), until they were made rare.
