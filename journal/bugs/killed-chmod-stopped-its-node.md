# A killed `chmod` of a directory stopped its node

## How it showed

In the simulator, as soon as programs were killed in their calls: the kernel refused a notification, and the node panicked.

## Cause

After an abandoned `SETATTR` the node raised the kernel's size, in case the call had extended the file. It did so for a directory too, which `fuse_notify_store` refuses.

## Fix

Only a regular file's size and pages are seen to.

## Test

`a_killed_chmod_of_a_directory_does_its_node_no_harm`, in `tests/recovery/killing.rs`, and `allmend-sim --syscalls --kills names`.
