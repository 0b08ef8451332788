# A plain write by a busy io_uring was refused

Open while the file is growing.

## How it showed

One node extended a file. A program on another then overwrote some of the new bytes by io_uring, and reused the ring's entry before the write ran. All 600 such writes got `EIO`,
however long after the extension. So did those through a second name of the file, on one node.

## Cause

A write at any size that the kernel has had since the last write [may be an append](append-by-flag-overwrote-appends.md), and only the ring's entry says whether it is.

## Fix

An append goes by the size at the time of its call. So a write is plain if the kernel's size was past its offset before its descriptor was opened, or a second before its request came.

A review saw that the second was no proof: an append whose buffer took longer to fault in overwrote another node's. But an append keeps the inode's lock from its look at the size until its reply.
So the node must also have had that lock since it raised the size (`listen_for_late_appends`).

## Why there is no fix

For the rest. `generic_write_checks_count` puts `i_size` in place of an append's offset, the request has no flag for it, and the entry is gone. To take such a write
for a plain one would let an append overwrite another node's in silence.

## Test

`exactness::appends::a_busy_io_uring_can_overwrite_what_another_node_has_added_before`, and `an_append_by_a_busy_io_uring_overwrites_nothing_however_late_it_comes`. For the rest, `…_what_another_node_is_adding` there.

## Cost

Up to four notifications a second for a file that is open for writing and grows elsewhere.

## Without the second

The second had stayed, for [a kernel whose notification takes no lock](a-seek-found-the-hidden-end.md). There it let a late append overwrite another. Now [a probe](../decisions/guests-and-probes.md) sees whether the notification waits.
If so, the lock alone is the proof. If not, such a write stays in doubt until its descriptor is opened again.
