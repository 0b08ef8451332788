# A sticky bit that another node had cleared still refused `fsetxattr`

## How it showed

Found by the check of the promises. A user had a directory of mode 1777 open, and root on another node made it 0777. His `fsetxattr` and `fremovexattr` said `EPERM` until the next `fstat`.

## Cause

`xattr_permission` tests the sticky bit before the check of permissions, which is what asks for new attributes.

## Fix

A `chmod` that clears a directory's sticky bit is told to the other nodes as a new owner is (`fs/src/given_away.rs`), and [within the same limits](new-owner-cannot-set-an-acl.md). The message is the same.

## Test

`a_sticky_bit_that_another_node_has_cleared_protects_no_attribute`, in `tests/exactness/rare_calls.rs`.

## Cost

Such a `chmod` waits for the nodes that know the directory.
