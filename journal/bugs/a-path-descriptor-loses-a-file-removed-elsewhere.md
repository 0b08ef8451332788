# An O_PATH descriptor does not keep a file that another node removes

**Open,** though `fstat` [now answers](a-removed-fifo-shows-old-attributes.md).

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

## Test

`a_descriptor_that_only_holds_a_path_keeps_a_file_that_another_node_removes` and `an_open_fifo_can_be_changed_after_another_node_has_removed_it`, in `tests/coherence/removing.rs`, are expected to fail.
