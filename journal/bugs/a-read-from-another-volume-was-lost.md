# A read from another volume into a shared mapping is lost

**Open.** A fix was made and taken out again. It is [part of an older bug](read-into-a-mapping-was-lost.md).

A copy that is lost now [fails the next confirmation](../decisions/witnesses-of-dropped-pages.md), within the limits given there.

## How it showed

Found by an independent tester of what programs see. A job read from one volume into its mapping of a file on a second, while another node read that file. `msync` succeeded, and the file kept its old bytes.

## Cause

Every descriptor bypasses the page cache, so a plain `read` pins its buffer as `O_DIRECT` does. The node that dropped the pages never heard of the read, and the node that answered it knew only its own mappings.

## What was tried

Before it replied, the second of those stored the bytes through the caller's mapping, by `/proc/TID/mem`, and read them back. A node with such mappings said so by a lock on a byte of `/dev/fuse`,
and the others looked at their readers only while there was such a lock. That kept the read. But an independent tester of the fix found that it did worse than the bug:

- **A confirmed write was overwritten.** The storing thread kept a killed job's memory alive while it waited in a page fault. Its store landed after the job had been reaped, over what another node had since written and synced.
  A store cannot be called back once it waits there, and to hold the job until it ends would make the job unkillable.
- Reads whose buffer could not be placed said `EIO` with no fault and no other user of the files: one through an overlay, and an `io_submit` that read some bytes twice. The answering node cannot know whether the other has dropped any page.
- One mapping on any mount made every read on the others look at `/proc/TID/maps`, which took 245 µs in place of 14, and [could take gigabytes](a-readers-mappings-filled-the-node.md).

Besides, any user can take a lock on `/dev/fuse`. So all of it was undone. A sound fix needs the node with the mapped file to make the write, under its own lock, and so a trusted channel between the nodes of a machine.

## Test

`tests/known-bugs/bytes/read_from_another_mount.py volumes` shows the bug, and so does the case `ring` of `read_into_mapping.c`. Its scenes `killed` and `overlay` are guards, which fail with the fix that was undone.
