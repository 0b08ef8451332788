# A user could take a dead stand-in disk's port

## How it showed

The disk was killed, and another server was started on its port. The nodes logged in there, and sent it their writes.

## Cause

A node checks the disk's serial number at each login, before it sends anything. But the stand-in kept that number in a file that every user could read. And a login that asked for no secret was accepted, though the first had asked.

## Fix

The number is 64 random bits, and is now a secret: `disk.json` has mode 600, like the blocks beside it. A node never sends it, and the disk tells it only to those who have logged in, who can read the volume anyway.
So it proves as much as mutual CHAP would, with nothing to configure, and on the disk of `allmend up` too. A path that was once asked for the CHAP secret also refuses a login in which it is not.

## Fix for a new mount

It has only a URL and perhaps a secret, and the impostor can answer just as an array with one-way CHAP does. Nor does the listener's user tell: root may well mount a disk that an ordinary user serves.
Nor does `--volume`, which any user can read in the list of processes. So a second line in the file of secrets makes a node demand mutual CHAP, of the stand-in or of an array.
Discovery is exempt, since arrays keep other secrets for it, or none. It was also run against LIO (Linux 6.1) with `userid_mutual` and `password_mutual`: the right secret mounts, and a wrong one is refused.

`allmend up` makes both secrets if it is given none. Had its disk then demanded them, `allmend status URL` would have stopped working. So that disk, which admits only its owner anyway, takes a login without a secret too.
A mount by hand that leaves out `--chap-file` gets no proof, on this disk as on any other.

With one secret, a new mount for all users now refuses a port of its own machine on which another ordinary user listens (`cli/src/listeners.rs`). Root can still mount such a disk, with the second secret or `--trust-local-users`.
A review found that `fsck`, `mkfs` and the other tools still answered his challenge and believed his blocks. Root's now refuse him too, if they are given one secret. With none they do not, since `sudo allmend status` on a user's own cluster must work.
On another machine only a secret can tell an impostor from the disk. To demand the second always would shut out every array that is set up with one.

The serial number has since given way to [the LUN's designator](two-luns-in-one-url.md), which has 60 of its bits.

## Test

`cli/tests/security.rs`: `a_node_sends_nothing_to_a_user_who_takes_the_port_of_its_dead_disk`, and the two after it.
`tests/commands/wrong_disk.rs`: `a_new_mount_of_ups_disk_does_not_take_another_disk_on_the_same_port_for_its_own`.

## Cost

If CHAP is turned off at the array, mounted nodes wait at their next login until it is on again, and say so. An older disk keeps its number, so a user who has already read it still knows it.

## A false refusal

A tester (a model) had a user listen by IPv6 only, on the port of a local disk that listens by IPv4. Root's `status` and `fsck` then refused the disk, since `listeners.rs` takes that listener to serve both. It is open, and has no test.
