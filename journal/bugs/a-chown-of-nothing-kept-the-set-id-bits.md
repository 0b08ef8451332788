# `chown(-1, -1)` left a program's set-ID bits

Fixed where the node can see the call, and [one that can see none is refused](../decisions/single-user-mounts.md#then-the-refusal).

The call of a single caller that a security module hides [fails](../decisions/single-user-mounts.md#a-single-hidden-caller) while the file is open for writing.

## How it showed

Found by the check of the promises. On a file of mode 6755 the call succeeded for anybody, and changed nothing. ext4 clears the bits for root and the owner, and refuses a stranger.

## Cause

The kernel leaves the clearing to the node, and this call's `SETATTR` names nothing at all.

## Fix

Such a request is taken for a `chown` (`SetAttr::is_empty_chown`). But `file_remove_privs` sends the same before an `fallocate`. So if the file is open for writing, the node looks in `/proc` at the caller's call.

If it may not, the request fails, whichever call has sent it.

## What was tried

For a hidden caller both calls send the very same requests, so whatever the node does is wrong for one of them. To guess `chown` refused `fallocate` to a stranger who may write the file, and made root's clear the bits.
Then the node cleared them if the caller might do so, unless the file had just lost its capabilities. That left a stranger's `chown` with success, and the bits of a file with capabilities. Both guesses are gone.

## Test

`a_chown_that_names_nobody_clears_the_set_id_bits_or_is_refused` and the four after it, in `tests/exactness/rare_calls.rs`.
