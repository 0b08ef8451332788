# A mount refused shared mappings after going back to 0.2.0

Found by [a tester (a model)](../checks/upgrades-and-tools-at-0ffce882.md#finds). It said `ENODEV` to each, once it had been reloaded to that release.

## Cause

A new mount agrees with the kernel on cached reads in place of `DIRECT_IO_ALLOW_MMAP`, and 0.2.0 opens every file with `DIRECT_IO`. It also does not know what descriptors with a page cache need.

## Fix

Neither the kernel's terms nor 0.2.0 can be changed, and to agree to both would allow dirty pages. So the first node of such a mount gives its tables a layout that 0.2.0 refuses. The reload fails before the running node lets go, and the log says to unmount.

## Test

`the_previous_release_refuses_a_mount_that_this_one_has_begun_and_its_mappings_go_on`.

## Cost

Such a mount goes back only by an unmount. One that 0.2.0 has begun still does by a reload.
