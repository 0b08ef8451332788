# Writes that had returned were lost when a thin disk filled

## How it showed

On `0840c75`, about one seed in 3,000 ended with "an unmount failed: Err(Disk(NoSpace))", 2002175 among them. The node had logged that buffered writes were lost.

## Cause

A `write` reserved blocks of the volume, and nothing of the storage behind it. If that ran out before the write-back, the data was dropped, in a leave as at any other time.

## Fix

The journal's reserve covers buffered data too (`journal/src/reserve.rs`). A write that needs new storage waits until the reserve is large enough, and holds a `Promise` of it. A write-back that finds the disk full
unmaps that much. What is more than the reserve can cover is written before the call returns. So `ENOSPC` comes from `write`.

To write each block once before accepting it would double all writes. The reserve is written once, and stays mapped while the node is busy.

## Test

`writes_that_have_returned_outlast_a_leave_on_a_full_disk`, in `fs/tests/fs/thin_and_full.rs`. The simulator's last act on a full thin disk now allows no `ENOSPC` from a `close`.

## Cost

On a disk that has UNMAP, a node buffers at most a quarter of its journal's size in new data: 1 MiB with the smallest journals, and the full 64 MiB from 256 MiB on. The first writes after an idle time wait while the reserve grows.
It can reach half of the journal, or 128 MiB. Where the reserve is of no use (see `docs/operations.md`), the data is still dropped and reported, after 3 s.
