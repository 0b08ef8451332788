# A killed program's change reached its own kernel late

## How it showed

In about one seed in 300 of `--syscalls --kills all`. A program is killed in a call whose change has been made, and is reaped. For a moment its successor meets the old state:
`EPERM` from the new owner's `chmod` after a `chown`, or the old end in an asynchronous read after a truncate or an allocation that extended the file.

## Cause

The caller was answered `EINTR` at once, so the kernel did not apply the change. The node put the kernels right only when the call had run to its end (`Adapter::undo`).

## Fix

A write, an allocation or a `SETATTR` that has changed something is no longer abandoned at once. It runs to its end first. One that then fails spreads the size that it has left, before its answer. A write always fails, or the kernel would send its next piece.
From 0.4 s after the change it waits for no other node, and the telling goes on alone. Only 0.2 s later still is it abandoned.

[What a silent node or a stalled disk leaves](killed-extension-is-announced-late.md) is still open.

## Test

`a_killed_chown_has_reached_its_own_kernel_when_it_is_reaped` and `every_kernel_hears_of_a_truncate_that_a_kill_has_stopped_half_way`, in `tests/recovery/killing.rs`, and `--kills all`.

## Cost

A killed program whose change has been made can take 0.6 s to end, where it took 0.2 s.
