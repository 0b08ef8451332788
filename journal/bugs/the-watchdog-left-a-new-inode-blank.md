# The watchdog left a new inode blank, and a walk said EACCES

## How it showed

Only in the simulator, after stalls of the disk: in [one of 40,000 seeds](../checks/tests-made-strict-again.md#fresh-seeds-with---syscalls), and in seed 143 of a trial build.

## Cause

`fuse_iget` makes an inode with no rights and root as its owner, and then stores the lookup's attributes, unless a notification has come in between.
The kernel had forgotten a directory and was making it anew, under its old number, when the lease ended. The watchdog still had that number, and expired it.
Further expiries crossed the check's `GETATTR`, which waited out the stall. So the kernel judged by the blank mode. The node sees none of the watchdog's notifications, and counted the mode as stored.

## Fix

When a lease that had ended is renewed, the node marks each directory that the watchdog knows of, if a lookup's reply for it was not known to have taken effect by that end.
Before it answers the next check of a marked one, it looks at the kernel's mode and owner, and stores them if they are wrong (`cache/gates.rs`, rule 5). Without a stall nothing is looked at.

| Not chosen | Why |
|---|---|
| Count the mode as behind, without a look. | A check then fails with `EIO` if the node cannot reach the inode, which is likelier than this bug. |
| Take a forgotten directory off the watchdog's list. | The lookup can overtake the `FORGET`. |

## Test

`crates/fuse/src/cache/gates/tests.rs`. For a trial, the model's `iget` also slept for up to 0.4 s between making a directory's inode and storing its attributes. Of 700 seeds with `--syscalls` from 13000000:

| | False `EACCES` | Other failures |
|---|---|---|
| Without the fix | 10 | A rename said `ESTALE` (13000660). It was not traced. |
| With it, which made 78 looks | 0 | The last walk took over 40 s (13000085). It was still advancing, through paths of 18 directories at up to 0.4 s each. |

## What is left

By reading, other notifications could do the same: the node's own, the watchdog's for a reply whose timeout has yet to start, and those of a watchdog that runs only after the renewal.
Each case needs one notification within `fuse_iget`, and a second that crosses the check. No seed has shown one.
