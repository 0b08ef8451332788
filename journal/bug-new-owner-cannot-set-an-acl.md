# A file's new owner was refused a change through an old descriptor

**Open for directories.**

## How it showed

`fsetxattr` of an ACL said `EPERM` if another node had given the caller the file since it was opened. After an `fstat` it worked. Once [the kernel checked permissions](bug-kernel-allows-without-asking.md), so did `fchmod`, `fchown` and `futimens`.

## Cause

`set_posix_acl` and `setattr_prepare` go by the owner that the kernel last heard of, and no notification can tell it a new one.

## Fix

A `chown` tells the nodes that have the file open, once it has let go of its locks (`fs/src/given_away.rs`). Each gives its kernel the new owner by a `stat` of its own.
A lookup whose caller might be refused for an old owner waits up to a second for the file's, and not 30 ms. A file's placeholder, which has its caller for its owner, is given to no other user.

## What was tried

No node knows which others have a directory open, or a file with `O_PATH`, since those take no pin. Nothing was built for them.
A node that is cut off misses the news too. The simulator excuses its kernel's refusals for as long as it has no lease.
So does a dead one, whose kernel says `EPERM` by the last owner that it knew, where every call should say `ENOTCONN`. The scene `unseen` of `tests/promises` shows both.
Until the `chown` returns, one node can obey the new owner while another still refuses him, as with a file's new size. The simulator allows that.
`allmend torture --nodes 5 --rate 3000 --duration 3m --seed 11 --races --fine-print --corners --deep-paths --crowd --controllers 2` failed by two such refusals for files, just as the disk stalled.
The `chown` then waited for only a second, and now waits for 30. That run has not been repeated.

## Test

`a_new_owner_sets_an_acl_through_an_old_descriptor` in `crates/cli/tests/exactness/unasked.rs`, and `a_new_owner_is_obeyed_at_once` in `rights.rs` beside it.
`a_directorys_new_owner_is_obeyed_through_an_old_descriptor`, in `crates/cli/tests/permissions.rs`, is expected to fail.

## Cost

A message in version 6 of the protocol. A `chown` of a file that other nodes have open takes a round trip to them, and waits for one that is silent until it is fenced, or for 30 s.
A `mkdir` or an exclusive create that meets another user's file, whose lock is withheld, keeps its directory locked on that machine for up to a second, once.
