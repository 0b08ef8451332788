# An O_PATH descriptor does not keep a file that another node removes

**Open,** though `fstat` [now answers](bug-a-removed-fifo-shows-old-attributes.md).

## How it showed

A second after another node had removed the last name of a regular file, `fstat` of an `O_PATH` descriptor and opening it through `/proc` said `ESTALE`. So does changing the
mode or the times of a FIFO or a directory that is open and has been freed.

## Cause

`O_PATH` sends only a lookup, so the node cannot tell such a descriptor from an inode that is merely cached.

## What was tried

Keeping every file until the kernel forgets it: each that another node had ever looked at then counted as open, and `unlink` said `ENOSPC` (`tests/known-bugs/names/fifo_pins.py`).
Answering with the last known attributes would show a size that may be out of date, which is worse than the error.

`do_dentry_open` gives a file with `O_PATH` an empty table of operations (`f->f_op = &empty_fops`) and returns, so no request says that such a descriptor exists. The one sign is that the kernel does not forget the inode
when it is asked to. Every remover would have to ask every node that has ever looked the file up, and keep the file for any that is silent. That was not built.

## Test

`a_descriptor_that_only_holds_a_path_keeps_a_file_that_another_node_removes`, in `crates/cli/tests/removing.rs`, is expected to fail.
