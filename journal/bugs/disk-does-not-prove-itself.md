# A user could take a dead stand-in disk's port

**Fixed for nodes that are mounted. Open for a new mount.**

## How it showed

The disk was killed, and another server was started on its port. The nodes logged in there, and sent it their writes.

## Cause

A node checks the disk's serial number at each login, before it sends anything. But the stand-in kept that number in a file that every user could read. And a login that asked for no secret was accepted, though the first had asked.

## Fix

The number is 64 random bits, and is now a secret: `disk.json` has mode 600, like the blocks beside it. A node never sends it, and the disk tells it only to those who have logged in, who can read the volume anyway.
So it proves as much as mutual CHAP would, with nothing to configure, and on the disk of `allmend up` too. A path that was once asked for the CHAP secret also refuses a login in which it is not.

## Why there is no fix for a new mount

It has only a URL and perhaps a secret, and the impostor can answer just as an array with one-way CHAP does. Nor does the listener's user tell: root may well mount a disk that an ordinary user serves.
It would take an option that names the disk, or mutual CHAP, and an administrator who sets it. A port below 1024 does as well.

## Test

`cli/tests/security.rs`: `a_node_sends_nothing_to_a_user_who_takes_the_port_of_its_dead_disk`, and the one after it.
`a_new_mount_does_not_take_a_strangers_disk_on_the_same_port_for_its_own`, in `cli/tests/open_bugs.rs`, is expected to fail.

## Cost

If CHAP is turned off at the array, mounted nodes wait at their next login until it is on again, and say so. An older disk keeps its number, so a user who has already read it still knows it.
