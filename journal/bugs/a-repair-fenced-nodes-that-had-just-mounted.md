# A repair fenced nodes that had just mounted

## How it showed

Found by an independent tester of the operator's tools, every time. One free slot's control sector was bad. `fsck --repair` found nobody, and was then held up by a full pipe for its output.
Nodes mounted and worked. When the repair went on they lost their mounts, and generations and the view's number went back. No confirmed data was seen to be lost.

## Cause

A repair that must rebuild a coordinating sector cannot take the volume through the view. It fenced everybody, read the sectors, reported, and only then set its mark. Until then nothing kept a mount out, and it rebuilt from what it had read before.

## Fix

It reports, sets its mark, and reads the control sectors once more. If one has changed, it asks again whether a node lives, and if so takes its mark back and refuses.
A mount claims its slot before it looks for the mark, so one of the two sees the other. Only then does the repair fence, and read what it rebuilds from.

## Test

`a_repair_that_is_held_up_as_it_reports_leaves_a_new_mount_alone`, in `crates/fsck/tests/damage/write_errors.rs`.

## Cost

Such a repair writes the superblock once more, and reads the control sectors three more times.
