# A walk waits for the silent owner of a directory on its way

**Open.**

## How it showed

One node made files in `proj`, while another kept reading `proj/old/file`. When the first was stopped, the next read took 3 s, until its recovery.
It took 11 ms before [the kernel checked permissions](bug-kernel-allows-without-asking.md). A directory that has no owner, and that the silent node has changed last, held up a walk then too.

## Cause

The kernel checks the right to search a directory by a `GETATTR` (`fuse_permission`), which looks like that of a `stat`. So the node needs the directory's times, and only the owner has those.

## What was tried

Nothing was built. The mode is known without the owner, and `/proc` shows whether the caller is in a `stat`. But it does not show which component the kernel has reached,
and the same reply keeps a walk from `..` waiting until a moved directory has been followed.

## Test

`a_walk_does_not_wait_for_the_silent_owner_of_a_directory_on_its_way`, in `crates/cli/tests/permissions.rs`, is expected to fail.
