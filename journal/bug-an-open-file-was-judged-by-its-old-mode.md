# An open file was judged by its old mode, in a stall

**Open.**

## How it showed

Found by the simulator, in seeds 61279987 and 61281373. Another node had widened a file's mode, and `open` and `access` still said `EACCES`. By reading, `access` could wrongly allow in the same way.

## Cause

Probably this. The node's own `stat`, which gives the kernel the new mode, waited for the file's lock behind a stalled disk or a dead node. `store_rights` gives up after a second if the file is open, and the kernel kept the old mode.

## What was tried

Nothing yet.

## Test

There is none in CI. The seeds repeat on `e2fdc14`, with `allmend-sim --syscalls --replay`.
