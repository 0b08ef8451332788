# A `stat` through a moved directory and its child said `ESTALE`

## How it showed

`allmend torture --deep-paths --crowd --fine-print` saw `ESTALE` on a surviving node, in 3 of 199,480 calls, each soon after another node had failed.
It needs no fault: another node moves a directory, a job makes a directory inside it, and a `stat` of that by its new path fails while this node is busy with renames.

## Cause

A lookup may be given the inode that a directory has at its old place, so that the kernel moves the dentry. While a rename between two directories is under way the kernel cannot, and starts the call again, once.
The node knew that second try only by a lookup of the same directory. So the first walk was given the moved directory, the second its child, and both failed.

## Fix

A thread that has been given any directory that is still being followed is given no other (`has_fetched`, in `fuse/src/calls/following.rs`).
The node forgets that once the directory has been followed, which can be between the two walks. So a thread whose next request is not about the directory that it was given now counts as being on its second try (`retries.rs`).

## Test

`a_new_directory_in_a_moved_one_is_found_by_its_path_while_a_rename_keeps_both_dentries_in_place` and `a_path_leads_through_two_moved_directories_though_the_first_is_followed_between_its_walks`, in `tests/coherence/moving.rs`.
