# A page became dirty after its last close

## How it showed

A tester (a model) read by `O_DIRECT` into a mapping, synced and closed it. Once in about 1,800 rounds the next `pwrite` said `EIO`, and Linux 6.18 warned in `fuse_iomap_writeback_range`.

## Cause

By reading, since it has not repeated. The warning came from the flusher, for a dirty page whose file has no writer. If a page is written back while a read has it pinned, the block layer dirties it again, but from a worker, and perhaps after the read has returned (`bio_check_pages_dirty`). `msync` and `close` then find it clean.

The [witnesses](../decisions/witnesses-of-dropped-pages.md) dirty no page, and open files only to read. The node's `syncfs` has always been able to clean a pinned page. But the witnesses also have pages sent ahead of a drop, which may make that likelier.

## Fix

A confirmation that finds a changed page still in its file sends it, and gives it half a second to become dirty. It then goes on, since a page also stays clean while a copy is under way. A page that still differs at the last release is recorded as a loss. The kernel's warning cannot be prevented.

## Test

None: nothing can hold up that worker alone.

## Cost

An `fsync` beside another thread's stores writes those back once more.
