# A rootless container's user was refused his own files

What is said to be left has ended: [an upper layer is now refused](../decisions/no-upper-layers.md).

**Found by** a tester (a model).

**How it showed.** In an overlay that a container's own root had mounted, another of its users got `EACCES` in his directory of mode 700, and `tar` left his files out with no error. After a takeover, he could no longer change any file of his.

**Cause.** An overlay calls with its mounter's capabilities, which `/proc` does not show. The node allowed for that in every request but a lookup, and only once it had seen an overlay, which a successor had not.

**Fix.** A lookup in a directory that not all may search is treated like the others. The tables tell a successor that there is an overlay.

## What is left

If root mounts the overlay for a container with its own user namespace, that container's root gets `EACCES` when he makes a name again that he has removed from the lower layer.
The node holds the loan to the caller's ids, and `work` is the host's. It cannot see who has mounted an overlay, and to lend more would give every user the rights of root.
And after a takeover, a file in an overlay that had been mapped for writing says `ESTALE` until the overlay is mounted again, since that keeps the inode which the successor has disowned.
Another tester found that a `truncate` by the container's root keeps set-ID bits which a local file system clears. That has no test.

## Test

`tests/exactness/overlays.rs`: `a_user_of_a_rootless_container_can_use_his_private_directory` and `and_can_still_change_his_file_after_an_upgrade`. Both fail on `bc043f5e`.
`a_remapped_root_makes_a_removed_name_again` and `a_file_that_was_mapped_in_an_overlay_at_a_kill_can_be_opened_again` are expected to fail.
