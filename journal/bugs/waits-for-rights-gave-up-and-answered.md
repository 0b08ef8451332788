# Waits for a caller's rights gave up, and answered

Found by reading every bounded wait in the code for rights and mounts. A give-up must end in an error.

| wait | what followed | now |
|---|---|---|
| Storing a new mode: 1 s for an open file, 10 s for any other | The check was answered, with only a lull to guard it. | It tries 30 times, and then fails with `EIO`. Only an inode that is out of reach gets the lull. |
| The same for a new owner at an `open` | In a stall of the disk the open returned, and the owner's `futimens` got `EPERM` (seed 92006945). | It waits in the same way. |
| 0.2 s between a check's reads of the mode and of the ACL | [The old mode counted without its ACL.](a-check-went-by-a-mode-without-its-acl.md) | No limit. |
| Two reads of the permissions for one ACL | The second was used even after a further wait. | It reads until there was no wait. |
| 50,000 polls for a caller to fall asleep | A starved caller counted as one that cannot be seen. | Only a second of the caller's own processor time ends the wait. |

These stay:

| wait | why |
|---|---|
| 50 ms of uninterruptible sleep counts as "has run" | A reply wakes its thread, so any later sleep shows that it has run. To wait until it wakes would deadlock if it waits for the call that waits for it. |
| A new owner goes to 16 closed aliases, and the news of a `chown` is tried once | An old owner in the kernel can only refuse a change. The node checks each again. |
| The lull's second | It is the fallback of a [single-user mount](../decisions/single-user-mounts.md), and nobody may ever ask for the mode. |
| 60 s to save pages at a leave, 5 s for the kernel to free a mount, 30 s for a port | Each ends in an error and exit status 1. |

## Test

`a_check_of_an_open_file_waits_until_the_kernel_has_its_new_mode` in `tests/exactness/rights.rs`, and `so_does_a_check_that_stalls_long_after_its_node_has_heard_of_the_removal` in `unasked.rs`.
