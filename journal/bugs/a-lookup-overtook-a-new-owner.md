# A lookup overtook a file's new owner on his way into the kernel

## How it showed

In the simulator, in one of 8,000 seeds of `--syscalls`. Another node had given a user a file, and his `chmod` by its path said `EPERM`. On real mounts it did so even after the `chown` had returned.

## Cause

A lookup that has no attributes at hand waits for them if the kernel has another owner than its caller. It went by the owner that the node had last learnt, but the node was still storing that by a `stat` of its own.

## Fix

Such a lookup waits for that too, with the same patience (`if_given_away`, in `fuse/src/calls/lookup.rs`).

## Test

`the_owner_of_a_withheld_file_is_obeyed_while_the_kernel_is_being_told_of_him`, in `tests/rights/permissions.rs`.

## Cost

The owner's lookup of a file whose mode or owner has just changed can wait for one `stat` of the node's own.
