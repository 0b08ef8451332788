# A node that was dead, paused, cut off or gone served old bytes

## How it showed

Another node overwrote a file and synced it. Mappings, `sendfile` and `splice` on the first node went on showing the old bytes, without limit.
On a dead mount `sendfile` also found the file's old end, where `read` failed.

## Cause

Those paths heed no timeout. Pages were dropped only by a recall, which such a node never gets or cannot act on.

## Fix

A node that runs drops the pages of its open files when its lease ends, and before its locks go as it leaves. For one that is paused or dead the watchdog does it.
That process now has the device, and a board in shared memory that lists the open files and says when the node counts as silent (`kernel/board.rs`).
After the node's end it also raises each open file's size out of reach, so that `sendfile` asks, and fails. It answers `ENOTCONN` meanwhile.

The systemd unit no longer kills the watchdog as soon as the node has gone. [Some pages can still stay](pages-stay-behind-a-busy-one.md).

## Test

`tests/coherence/stale_pages.rs`.

## Cost

After a pause or an outage of half a second, open files are read again. A program that runs from the mount dies with its node, at its next fault.
A killed node's watchdog stays for 1.5 s.
