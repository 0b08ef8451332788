# A stranger's refused `chown` removes a file's capabilities

## How it showed

Found by an independent tester. A user called `chown(-1, -1)` on root's file of mode 4755. He got `EPERM`, and `security.capability` was gone. On tmpfs it stays. A `chown` that names a user or a group leaves it here too. Without the bit, `chown(-1, -1)` succeeds and removes it on both.

## Cause

The kernel removes the attribute first, since it leaves the set-ID bits to the node, and only [the node refuses the call](a-chown-of-nothing-kept-the-set-id-bits.md).

## Fix

The node refuses the removal already, if the file has set-ID bits to lose and the caller is neither its owner, nor has `CAP_SETFCAP`, nor can be changing its contents.

## What was tried

The first version missed a 32-bit program, whose `chown` the node did not know for one. With the file open for writing, the call succeeded and the capabilities went. Its seven calls are translated now.

To make the check under the file's lock would gain nothing: the removal and the `SETATTR` are two requests, and a `chmod` can come between them anyway.

## Test

`capabilities_outlast_a_strangers_refused_chown_but_not_his_truncate` and the test after it, in `tests/exactness/privileges.rs`.
