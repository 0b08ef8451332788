# An unlinked FIFO, an O_PATH descriptor and a removed directory said ESTALE

## How it showed

A second after its name had gone: `fstat` of an open FIFO, reading a file through an `O_PATH` descriptor, and `fchdir` to an open directory.

## Cause

The kernel sends no request when it opens a FIFO or a path, so the node freed the file. `ACCESS` had no answer for a freed directory.

## Fix

When a kernel removes a name itself, it forgets the inode at once unless that is in use. So the node looks 100 ms later, and if the inode is still there, keeps its file open until it is
forgotten (`calls/removed.rs`). A FIFO, a socket, a device or a directory that has been freed all the same is shown as it last was, with no links, and can be entered.
A second try at opening a directory that has been removed again now says `ENOENT`. [One case is left](a-path-descriptor-loses-a-file-removed-elsewhere.md).

## Test

`an_open_fifo_can_be_looked_at_after_any_node_has_removed_it` and `a_descriptor_that_only_holds_a_path_keeps_a_file_that_its_own_node_removes_until_it_is_closed`, in
`tests/coherence/removing.rs`; `an_open_directory_that_was_removed_elsewhere_is_like_one_removed_here`, in `retrying.rs`.
