# `torture` stopped its own clients, and blamed the file system

**Fixed.** Found by [the hour of faults](../checks/the-hour-after-f300ff80.md).

## How it showed

Eight calls on untouched files took 3.6 to 3.8 s, while a node was cut from the disk.

## Cause

The rig started every node and every `allmend status` by a `fork`, which stops each thread of the process at its next write to memory.

- Its log says that it set about starting `status` at 3318.452 s, and had started it at 3323.215 s.
- Clients had been beginning over 100 calls in each 50 ms. From 3318.45 s to 3322.0 s they began 14 in all.
- The other 55 survivors' clients on untouched files stood still for the same time *between* two calls. Most of them only record the last call there.

The history has another such gap, of 2.95 s, just as a node was started. Why these two took so long is not known; the load was over 400.

A wrong guess: the waits ended with the recovery, to within 0.1 s, and a second node had just been suspected. So a partition of the locks seemed to have waited for its dead keeper. That would have stopped no client between calls.

## Fix

`setpriv` now sets the signal that ends a child with the rig, so `posix_spawn` can start it. The tests had [met the same](../decisions/recovery-tests.md), and both now share `tethered`. No limit or check has changed.

## Test

`a_program_is_started_without_a_fork`, in `tools/torture/src/rig/launcher.rs`.
