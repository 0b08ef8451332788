# A call on a moved directory's descriptor said `ESTALE`

**Fixed.** Found by a tester (a model).

## How it showed

Another node moved an open directory while a slow call kept its old parent locked. `fgetxattr` and `fsetxattr` on it said `ESTALE`.

## Cause

A call that may walk `..` is [sent back](the-parent-of-a-moved-directory-is-out-of-reach.md) until the kernel has followed. Any call that the node did not know counted as one. But the kernel tries a call again only if it has a path.

## Fix

The calls that take only a descriptor, and can have the kernel check a directory's permissions, are listed as walking no path (`mount/src/callers/purposes.rs`). It costs nothing.
An `ioctl`, and the same calls by a ring or a 32-bit program, still count as unknown.

## Test

`so_do_calls_on_the_descriptor_of_that_directory`, in `tests/coherence/moving.rs`.
