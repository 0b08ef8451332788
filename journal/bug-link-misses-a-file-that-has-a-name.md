# link says ENOENT of a file that has a name

**Open.**

## How it showed

Seed 70005828 of `--syscalls`. A `link` has found its source, and a rename on the same node replaces that name. Another node has given the file a further name during that rename, by a link
or a rename of its own. The `link` says `ENOENT`, as it rightly would without that name. Nothing is changed.

## Cause

After the rename `fuse_entry_unlinked` takes one off the count of links that the kernel had looked up, and `vfs_link` refuses a count of zero without sending a request.

## What was tried

A larger count in every lookup is shown by `stat`. No notification sets the count, and the `link` is next in line for the inode's lock ([kernel-races](kernel-races.md#the-count-of-links)).
Sending the rename back leaves the same race in its second try.

## Test

`a_file_whose_name_was_replaced_as_it_got_another_can_be_linked_to`, in `crates/cli/tests/renaming.rs`, is expected to fail. The simulator counts the refusal apart only if those three calls overlap.
