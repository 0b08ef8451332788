# A burst of new files outran the reserve on a thin disk

## How it showed

In the simulator, nodes made empty files until a thin disk was full, and all died. In 2 of about 100 runs with journals of 4 MiB, the next mount waited for good:
the dead node's replay had no room. It went on once the storage was enlarged, with a sound volume.

## Cause

The reserve was meant to cover every dirty block, but it was written in the background, and no call waited for it. It did not count the commits that had yet to land. And a node gave it to whoever asked,
even what its own blocks needed.

## Fix

A transaction waits until the reserve covers the dirty blocks, the commits that have not landed, the [buffered data](a-leave-fails-on-a-full-thin-disk.md) and a margin, or until the disk is found full. If the ring has no place
for so large a reserve, it waits for a checkpoint. A node shares only what it does not owe.

## Test

`a_burst_of_new_files_does_not_outrun_the_reserve`, in `fs/tests/fs/thin_and_full.rs`.

## Cost

The first change after a mount, and a burst after an idle time, wait for the reserve's writes. Small journals commit and checkpoint sooner.
