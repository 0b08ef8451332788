# `chown(-1, -1)` left a program's set-ID bits

**Open** if the file is open for writing on that node, and the node cannot see the call.

## How it showed

Found by the check of the promises. On a file of mode 6755 the call succeeded for anybody, and changed nothing. ext4 clears the bits for root and the owner, and refuses a stranger.

## Cause

The kernel leaves the clearing to the node, and this call's `SETATTR` names nothing at all.

## Fix

Such a request is taken for a `chown` (`SetAttr::is_empty_chown`). But `file_remove_privs` sends the same before an `fallocate`. So if the file is open for writing, the node looks in `/proc` at the caller's call.

## What was tried

Where that cannot be seen, or is a 32-bit program's, the bits stay. To guess the other way would refuse `fallocate` to a stranger who may write the file. Nobody gains a right by the bits that stay.

## Test

`a_chown_that_names_nobody_clears_the_set_id_bits_or_is_refused`, in `crates/cli/tests/exactness/rare_calls.rs`. There, `a_chown_that_names_nobody_is_known_for_one_though_the_node_cannot_see_its_caller` is expected to fail.
