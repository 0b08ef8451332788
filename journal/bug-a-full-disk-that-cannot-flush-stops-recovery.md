# A full thin disk that cannot flush stops recovery

**Open.** Nothing is lost.

## How it showed

Ten nodes filled a thin disk that had a volatile cache, and then left. In about half of the seeds a leave failed or never ended.

## Cause

The test disk takes a write into its cache before it finds storage for it. The write fails, but its sectors stay, and every later flush fails for want of room.
A recovery must flush, or the dead node's last writes could be read and then lost. It does not use the reserves for that.

## What was tried

Nothing yet. A flush that finds the disk full could ask the nodes for their reserves, as a replay does. But nothing bounds what the cache holds, and the failure cannot be ignored.

## Test

`a_node_is_recovered_though_the_full_disk_has_cached_what_it_has_no_room_for`, in `crates/fs/tests/fs/thin_and_full.rs`, is expected to fail.
