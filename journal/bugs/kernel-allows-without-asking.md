# The kernel allowed some calls without asking the node

## How it showed

The comparison with a local file system excused them: a walk through `.` or `..`, a watch by `inotify`, and the open of a FIFO. `access` also counted the capabilities of a user who is not root.

## Cause

Only the node checked rights. For these calls `fuse_permission` then sends no request, and for `access` one that does not say whose capabilities count.

## Fix

The kernel checks, and the node checks again under the lock. This reverses [an earlier choice](../decisions/kernel-boundary.md), whose reason was that the kernel judges by an old mode whenever it has discarded the reply with the new one.
Two rules remove that reason (`fuse/src/cache/rights.rs`):

- No program is told of a new mode or owner until the node has seen the kernel's inode have it. The node stores it by a `stat` of its own, and holds writes back meanwhile.
- The kernel keeps no ACL, since it would use one without a timeout.

What followed from it:

- The node's own calls meet checks too. Those are answered at once, from what the kernel was last told.
- A `GETATTR` can now come in the middle of a walk, so it no longer ends a thread's second try.
- `user.allmend.stats` is read after a check of the root, which needs its lock. If that is slow, the node looks at the caller's system call, and lets this one pass. The tools read `system.allmend.stats`, which has no check.
- The FIFO that was connected to nothing is gone, and so is the answer to `ACCESS`.

## Test

`tests/exactness/unasked.rs`; `access.rs` beside it, which now excuses nothing; and in `tests/rights/permissions.rs`, `nor_does_a_check_on_the_way_to_a_dot` and `a_file_that_is_being_written_on_one_node_obeys_a_change_of_mode_on_another`.

## Cost

Each directory on a path took one request, and now takes up to three: the `LOOKUP`, a `GETATTR` unless the attributes have stood for 0.2 s, and a `GETXATTR` with a notification unless the caller owns it or its group has no rights.
The file at the end costs the same two more when it is opened. In a quiet tree, a `stat` five names down takes 5 requests for the owner, as before, and 11 for anybody else.
An `open` and `close` took 8, and take 8 and 15.

A `GETATTR` does not say whether it is for a check or for a `stat`. So a walk through a directory whose owner is another node now asks that node each time, and [looks at the caller](a-walk-waits-for-a-silent-owner.md) if it is silent.
The first use of a file after another node has changed its mode waits up to 40 ms, and for three calls of the node's own.
