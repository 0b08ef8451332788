# A remount found its port taken

**Fixed.**

## How it showed

An independent tester saw it in the code. With a fixed port for `--listen` or `--metrics`, a mount just after `umount` failed with "Address already in use".

## Cause

`umount` returns before the node has left, and the node listens until then.

## Fix

A mount waits for up to 30 s for such a port, and logs that it does.
A second tester started two mounts of one directory. The loser lay in wait, and mounted it again after `umount`. So the wait ends as soon as the directory has a running mount (`a_mount_that_waits_for_its_port_gives_up_once_another_has_its_directory`).

## Test

`a_mount_waits_for_the_port_of_a_node_that_is_still_leaving` in `tests/commands/mounting.rs`.

## Cost

A port that another program keeps is refused after 30 s, and not at once.
