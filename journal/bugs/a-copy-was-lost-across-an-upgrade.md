# A copy into a mapping was lost across an upgrade

## How it showed

A review saw that a read which had pinned its pages before an upgrade, and filled them after it, was lost while `msync` succeeded.

## Cause

The old node drops every page, and its [witnesses](../decisions/witnesses-of-dropped-pages.md) end with it.

## Fix

If it has any, it looks at every sleeping thread after that drop (`callers/copiers.rs`). A direct read or a `process_vm_writev` into a mapping is recorded as a loss, even one that has yet to pin a page.

So is an `O_DIRECT` read that stands in a busy ring of the file's last reader, even one that has ended.

AIO and a ring's registered files [came later](large-and-asynchronous-copies-lost-their-witnesses.md). It still misses threads that are running or that it may not trace. To hand the pipes to the successor would cover those, and was not built.

The machine's counts of pins used to clear any program. By their source, NFS and CephFS take plain references, which are not counted. So the counts now clear only a program whose direct sources are all on block devices.
The price is a false `EIO` after an upgrade, for one that uses AIO or a ring with `O_DIRECT` on any other file system, btrfs included. Neither NFS nor CephFS was tried: in the test in `copiers.rs` a pipe stands in.

## Test

`rejoining::transfers::a_read_into_a_mapping_that_spans_an_upgrade_is_not_lost_quietly`, and `a_rings_direct_read_…` beside it.

## Cost

Such an upgrade reads a file of `/proc` for each of the machine's threads.
