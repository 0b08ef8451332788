# `chown(-1, -1)` left a program's set-ID bits

What is said to be left on a node without privileges has ended: [such a node is now refused](../decisions/single-user-mounts.md#then-the-refusal).

A node that cannot see the call now [serves no stranger](../decisions/single-user-mounts.md), and the call of a 32-bit program is seen. On a single-user mount the bits still stay if the file has capabilities too and is open for writing.

## How it showed

Found by the check of the promises. On a file of mode 6755 the call succeeded for anybody, and changed nothing. ext4 clears the bits for root and the owner, and refuses a stranger.

## Cause

The kernel leaves the clearing to the node, and this call's `SETATTR` names nothing at all.

## Fix

Such a request is taken for a `chown` (`SetAttr::is_empty_chown`). But `file_remove_privs` sends the same before an `fallocate`. So if the file is open for writing, the node looks in `/proc` at the caller's call.

Where that shows no `chown`, the bits are cleared all the same if the caller may do so. The kernel sends the request for an `fallocate` only if that would clear them too, or if it has just removed the file's capabilities.

## What was tried

In the two cases that are left, both calls send the very same requests. To guess `chown` would refuse `fallocate` to a stranger who may write the file, or make root's clear the bits. Nobody gains a right by the bits that stay.

That guess was built, and undone: root's `fallocate` cleared the bits. Whatever the node answers is wrong for one of the two calls.

## Test

`a_chown_that_names_nobody_clears_the_set_id_bits_or_is_refused` and the test after it, in `tests/exactness/rare_calls.rs`.
