# A write waits for the fence of a silent reader

## How it showed

The [check of the promises](../checks/promise-check-d7d919c.md) saw a write take 3 s beside a paused node that had only read the file. [F10](../../tests/promises/list.md) says about 0.7 s,
though the table in [recovery.md](../../docs/recovery.md) that it sums up has always left out changes of bytes and size.

## Cause

A lease ends the kernel's names and attributes, but not its pages. So a change of contents does not [pass over a void node](../decisions/void-leases.md).
A file's `chown` waits as long, since it [must tell whoever may have the file open](new-owner-cannot-set-an-acl.md).

## What was tried

Nothing was built, since each way that was found gives stale answers or slows every `open`.

The writer may go ahead only if the silent node does not have the file open. If it has, `sendfile` there finds the old end without a request (`filemap_splice_read`), even when it has no page.
But a node opens and closes a file that it holds shared without a word to anybody, so the two cases look the same from outside.

- *Telling the keepers of each open and each last close* would add lock messages to an `open` that now sends none. And `close` does not wait for the kernel's `RELEASE`, so a node that is paused just then would still count.
- *A lock that only a fill of pages takes* would let an overwrite go ahead, but no change of size.
- *The watchdog* knows which files are open, and drops their pages. But it has no connection to other nodes, and stands still with its machine.
- *A list of open files in the heartbeat,* like the watermark, would be true only if each first `open` waited for a write to the disk. Otherwise a file that was opened and mapped after the last heartbeat is missing from it.
  And a sector holds few files, so on a busy node the list could only say "any".
- *Giving up a file's shared lock at its last close* makes the next `open` or `stat` ask the keepers again. If it is given up only after a while, the write waits as it does now during that while. Neither helps with a file that is open.
- *Fencing the reader when its lease is void* ends the wait at 0.7 s, but then a pause of that length costs a node its mount and its jobs, for a file that it had only read. A lower `--fence-after` is that choice.

## Test

`a_write_waits_for_a_paused_reader_no_longer_than_a_chmod_does`, in `tests/open_bugs.rs`, is expected to fail.
