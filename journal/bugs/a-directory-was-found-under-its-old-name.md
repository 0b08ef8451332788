# A directory was found under its old name after the rename had returned

## How it showed

A node found `old/scene` after another had renamed `old`, if a thread that had looked `old` up was slow to run. Also seed 70007601 of `--syscalls`.

## Cause

A subdirectory's dentry had a timeout. The node wrote a running timeout off when it *sent* a reply without one, but the kernel acts on a reply only when its thread next runs.

It was one of five bugs of that mechanism, with [the dead directory](a-living-directory-said-enoent.md), [`ENOSPC` from `rmdir`](rmdir-said-enospc.md),
[`ESTALE` and `EBUSY`](removals-and-renames-said-estale-or-ebusy.md), and a refused rename that detached the mounts in its way.

## Fix

No dentry has a timeout. `cache/dentries.rs` has gone, with the code that sent calls back or made them wait to end a timeout, and the counters `dentries_expired` and `dentries_waited_out`.

## Test

`every_walk_asks_for_every_directory_on_its_way`, in `tests/coherence/names.rs`. The planted bug `name-outlives-change` gives dentries a timeout again.

## Cost

Every component of every path is a request. The median `stat` of a file five directories down took 66, 53 and 53 µs, against 15, 15 and 15 µs for `548bb41`,
run alternately on four nodes and a machine that was busy with much else.
