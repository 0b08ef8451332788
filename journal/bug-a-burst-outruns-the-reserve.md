# A burst of new files can outrun the reserve on a thin disk

**Open.**

## How it showed

In the simulator, nodes made empty files until a thin disk was full, and all died. In 2 of about 100 runs with journals of 4 MiB, the next mount waited for good:
the dead node's replay had no room. It went on once the storage was enlarged, with a sound volume. About 200 runs with journals of 64 and 256 MiB did not show it.

## Cause

The reserve is meant to cover every dirty block, but it is written in the background, and no call waits for it. So a node can commit more new inodes than its reserve
has room for. In the test the reserve is slow to write. In those two runs it was not, and the margin for the commits themselves, 96 KiB, may be what fell short.
A node that is still mounting has no reserve to lend, and does not unmap the journals of other vacant slots.

## What was tried

Nothing yet. A transaction that takes blocks would have to wait until the reserve covers the dirty blocks and their commits, or the disk is found full.

## Test

`a_burst_of_new_files_does_not_outrun_the_reserve`, in `crates/fs/tests/fs/thin_and_full.rs`, is expected to fail. The test before it is its control.
