# A node that left uncovered its mount point to running jobs

## How it showed

A node got `SIGTERM` while its mount was in use. A job then saved a frame by its full path, and the frame landed on the local disk.

## Cause

A node that leaves detached its mount even if that was busy, as `umount -l` does.

## Fix

A busy mount is detached only once the directory under it is immutable (`kernel/seal.rs`). A process stays behind, and lifts that when the kernel has freed the
file system; so does the next mount. A node that cannot set the flag leaves its mount in place, dead. To do that always would have been simpler, but scripts count on a leave to unmount.

So does one whose mount lies on the root of another, as in a container: the flag would be set on a directory that nobody sees. A flag that an administrator has set since the leave is not lifted.

## What was tried

A job that holds nothing on the mount, or no longer, is not noticed, as by the `umount` of any file system. Only a flag that stays can stop it, and then the directory
cannot be removed. The systemd unit sets such a flag.

So does `--seal`, which the helper for `/etc/fstab` always gives. There were three moments at which to set it:

| when | outcome |
|---|---|
| At the mount, for good, as the unit does | `umount` would leave a directory that nobody can use, unlike any other file system. |
| At the mount, lifted by the node after a `umount` | `umount` can return before the node has acted, so `umount; rmdir` would race. A dead node lifts nothing. |
| Just before the node unmounts by itself, lifted by the next mount | Chosen. A `umount` never meets the flag. |

That leaves a machine that boots with its disk away. So `--seal` also sets the flag as the node starts, and a failed mount leaves it. It does so only to an empty directory, or a mistyped `mount` could freeze `/home`.
It is not the default of `allmend mount`, since scripts that stop a node and remove its directory would break.

The first was later built for every mount, and undone. `rmdir` after `umount` failed, and so did an ordinary user's mount there, since `fusermount3` demands that he may write to it.
No other state will do: root's job is stopped only by that flag or by a mount, and each stops `rmdir` too.

## Test

`a_job_that_outlives_its_nodes_leave_saves_nothing_in_the_bare_directory` and `the_bare_directory_can_be_removed_once…`, in `tests/commands/mounting.rs`,
and the two that use `with_a_spare_directory`. For the rest, `a_job_that_has_nothing_open_saves_nothing_in_the_bare_directory` there,
and `the_directory_of_a_line_in_fstab_is_sealed…` and the test after it, in `tests/commands/installing.rs`.

## Cost

The directory cannot be removed until up to 10 ms after the last job has let go. If the process that waits for this is killed, it takes a mount or `chattr -i`.
An ordinary user's busy mount stays until `fusermount3 -u`.
