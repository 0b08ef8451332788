# A file that an overlay has copied up is stale without its origin's name

Found and traced by testers (models), on Linux 7.3. It is open.

## How it shows

An overlay has its lower layer on the volume, and its upper one on a local disk. A file that was copied up can be opened once. From about 0.1 s later, every call on its path says `ESTALE`. Its bytes in the upper layer are sound.

It was first seen when the upper layer was used again over another node's mount, and taken for a matter of two nodes. That guess was wrong. One node is enough, and the overlay can stay mounted.
It only takes that the kernel has dropped the lower file's name. `mount -o remount` of both mounts was used for that. Memory pressure or a reboot should do the same.

| The overlay's option | Outcome |
|---|---|
| None of the below | Right |
| `redirect_dir=on`, `metacopy=on`, `index=on` or `xino=on` | `ESTALE` |

## Cause

A copy keeps a file handle of its origin. With one of those options the overlay follows that: `strace` shows the node answer a `LOOKUP` of `.` on the lower inode. The later calls fail without any request.

The rest is from memory of the kernel, whose source was not at hand. The handle gives a dentry without a name. The overlay has FUSE revalidate that at each walk, and FUSE calls it invalid.

## What is left

No fix was tried. An overlay ignores an origin that it cannot decode, which suggests a lever: a mount without `--export` could refuse handles. But the node itself uses them, and promise N13 covers every mount.

## Test

`a_file_that_was_copied_up_can_be_used_after_the_kernel_has_dropped_its_names` is expected to fail.
