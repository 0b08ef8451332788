# A worker went on after losing stores that it had made through an overlay

What is said to be left has ended: [an upper layer is now refused](../decisions/no-upper-layers.md).

Found by a tester (a model).

## How it showed

A launcher mapped a file in an overlay whose upper layer was on the volume, forked a worker with a session of its own, and exited. The node was killed. The worker lost its stores, and marked its frame as done.

## Cause

A successor finds those who have inherited a mapping by the device in `/proc/PID/maps`. There that is the overlay's.

## Fix

A shared, writable mapping on any overlay counts too, by its inode number (`rejoin/jobs/holders.rs`).
So a job in an overlay on another file system is barred for nothing, if the file that it has mapped so has the very number of one whose pages or locks are lost.

## What is left

A file that was copied up keeps the number of its lower file, so its heirs are still missed: `so_it_is_if_the_overlay_has_copied_that_file_up` is expected to fail.
So is a worker that has only a descriptor, or that does not have the overlay in its table of mounts.

To bar whoever has such a mapping in an overlay on the volume was weighed. But the table gives a layer's path as it was typed, often relative, so it does not tell which overlays those are.
The probe that finds a read's buffer below an overlay (`OwnCalls::prober`) would be exact. It sends a request, and has not been tried in a takeover.

## Test

`a_worker_is_barred_that_has_inherited_a_mapping_through_an_overlay`, in `tests/rejoining/losses.rs`.
