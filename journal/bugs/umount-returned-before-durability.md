# `umount` returned before the last changes were durable

**Found by** a review.

**How it showed.** With the disk paused and a `mkdir` not yet committed, `umount` returned at once. A loss of power then took the directory.

**Cause.** The node answered `DESTROY` at once, so that a lost disk would hold up no unmount. For a mount without a loop device the kernel waits for nothing.

**Fix.** `DESTROY` waits for the commit. So the last unmount, even a lazy one, waits for a lost disk if changes are unsaved, until the disk returns or the node ends. For the other type the package has the helper `umount.fuse.allmend`, which syncs first. It does not cover `-l`, `-f`, `fusermount3 -u` or the bare system call.

**Test.** `tests/commands/unmounting.rs`: `umount_returns_only_when_the_last_changes_are_durable`.
