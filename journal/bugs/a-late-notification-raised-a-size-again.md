# A late notification gave a file that had been cut its old size again

## How it showed

In the simulator, on `faa38be`. In seeds 2010568 and 3004216 of `--syscalls`, a mapping and a `splice` gave zeros from past the end. In another run `SEEK_END` gave a size from before its own node's truncate.

## Cause

The notification that raises a size goes on to wait for the last page, which a request of ours may have. So the node waits only until it sees the size. But a write could have raised that meanwhile,
or it was large enough before. The notification had then not begun, and took effect after the next truncate, when the node no longer expected it.

The seek had been answered, but its thread had yet to read the size. The lock went, and an announcement from before the truncate raised the size.

## Fix

A size that is seen counts as the notification's doing only if nothing else can have given it. Otherwise the kernel gets no smaller size, and no page is filled for one, until the notification has ended
or a second has passed. A size that may be out of date waits for the seeks that have been answered.

## Test

`crates/fuse/src/cache/size/tests.rs`.

## Cost

If such a notification does wait for a fill, and the file is cut just then, that fill takes up to a second.
