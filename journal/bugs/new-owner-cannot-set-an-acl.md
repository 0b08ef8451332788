# A file's new owner was refused a change through an old descriptor

**Open until the `chown` returns, and a moment longer for a file's `O_PATH` descriptor.**

## How it showed

`fsetxattr` of an ACL said `EPERM` if another node had given the caller the file since it was opened. After an `fstat` it worked. Once [the kernel checked permissions](kernel-allows-without-asking.md), so did `fchmod`, `fchown` and `futimens`.

## Cause

`set_posix_acl` and `setattr_prepare` go by the owner that the kernel last heard of, and no notification can tell it a new one.

## Fix

A `chown` tells the nodes that have the file open, once it has let go of its locks (`fs/src/given_away.rs`). Each gives its kernel the new owner by a `stat` of its own.
So does a `chown` that changes nothing, since the one that it repeats may still be telling. An open gives its kernel the owner too: a `chown` between the kernel's check and the open finds no opener to tell.
A lookup whose caller might be refused for an old owner waits up to a second for the file's, and not 30 ms. If `/proc` shows that the call is to change attributes, or to take the file out of a sticky directory, it waits for as long as that would. A file's placeholder, which has its caller for its owner, is given to no other user.
No node knows which others have a directory open. So its `chown` is told to all, as a move is, and waits for those whose kernels have the directory.

## What was tried

No node knows which others have a file open with `O_PATH`, since that takes no pin. So all are told of its new user, and none of those is waited for: a silent node would hold up every `chown`.
A node that is dead or cut off misses the news too. Its kernel refuses without sending a request, so it says `EPERM` where it should say `ENOTCONN`. The scene `unseen` of `tests/promises` shows that.
So, it seems, did [the hour of `e2fdc14`](../checks/torture-up-to-4eb8f01.md#results), once. No fix gives `ENOTCONN` while the kernel checks permissions: the one thing that it looks at first is whether the inode is bad, and that says `EIO`.
Until the `chown` returns, one node can obey the new owner while another still refuses him. Holding the lock for longer would not close that: each kernel refuses all but one user, and no two can be given the new one at the same instant.
The simulator excepts and counts these, and a `chown` whose caller was killed (`DEAD_OWNER` and `old_owner` in `sim/src/syscalls`).
`allmend torture --nodes 5 --rate 3000 --duration 3m --seed 11 --races --fine-print --corners --deep-paths --crowd --controllers 2` failed by two such refusals for files, just as the disk stalled.
The `chown` then waited for only a second. That run now passes, and the wait [has no limit](a-chown-gave-up-in-a-long-stall.md).

To have a file's `chown` wait for every node was built, and undone. One stalled node then held up the `chown` of any file, which [F19](../../tests/promises/list.md) forbids for files that it never touched, and each node got a message for each file.

## Test

`a_new_owner_sets_an_acl_through_an_old_descriptor` in `tests/exactness/unasked.rs`, and `a_new_owner_is_obeyed_at_once` in `rights.rs` beside it.
In `tests/rights/permissions.rs`: `a_file_that_is_given_away_while_it_is_being_opened_obeys_its_new_owner`, the two each that begin `a_chown_waits` and `the_owner_of_a_withheld`,
`a_directorys_new_owner_is_obeyed_through_an_old_descriptor` and `the_new_owner_of_a_withheld_file_may_take_it_out_of_a_sticky_directory`.
`a_new_owner_is_obeyed_through_a_path_descriptor_once_its_node_has_heard_of_him` expects the refusal before that.
Two more there are expected to fail: `a_new_owner_who_is_obeyed_on_one_node_is_obeyed_on_all`
and `a_node_that_was_fenced_does_not_say_that_a_new_owner_lacks_the_right`.

## Cost

A message in version 6 of the protocol. A `chown` of a file that other nodes have open takes a round trip to them, and waits for one that is silent until it is fenced.
A `chown` of a directory that any other node has used sends a message to every node, and waits for a silent one that has the directory until its lease is void.
So many messages go for a file too, if its user changes. Each node whose kernel has the file or the directory then fetches its lock.
A `chown -R` of 41 directories and 200 files that three other kernels know took 1.5 to 2.2 s on a busy machine, and 0.1 s before.
A `mkdir` or an exclusive create that meets another user's file, whose lock is withheld, keeps its directory locked on that machine for up to a second, once.
