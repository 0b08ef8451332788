# A node gave up following a directory whose new parent was moved too

## How it showed

It was found by reading, and shown with a failpoint. A working directory is moved into a tree that its node does not know, and a directory above it is moved while that node works out the new path.
`..` then led to the old parent for good, and `getcwd` failed.

## Cause

The node reads a directory's parent, and then searches that for its name. If the name had gone, it counted on the word of that move to start another try. But that word names only the directory above.

## Fix

It tries again for as long as the directory that it follows exists and is in use.

## Test

`a_directory_is_followed_although_its_new_parent_is_moved_while_the_node_looks_for_that`, in `tests/coherence/moving.rs`.
