# A node that left uncovered its mount point to running jobs

Open for a job that has nothing open on the mount, outside systemd.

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

## Test

`a_job_that_outlives_its_nodes_leave_saves_nothing_in_the_bare_directory` and `the_bare_directory_can_be_removed_once…`, in `tests/commands/mounting.rs`,
and the two that use `with_a_spare_directory`. For the rest, `a_job_that_has_nothing_open_saves_nothing_in_the_bare_directory` there.

## Cost

The directory cannot be removed until up to 10 ms after the last job has let go. If the process that waits for this is killed, it takes a mount or `chattr -i`.
An ordinary user's busy mount stays until `fusermount3 -u`.
