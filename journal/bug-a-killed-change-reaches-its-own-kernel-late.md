# A killed program's change reaches its own kernel late

**Open.**

## How it showed

In about one seed in 300 of `--syscalls --kills all`, on `607553d`. A program is killed in a call whose change has been made, and is reaped. For a moment its successor on the same node meets the old state:

| Seeds | The killed call | What the successor got |
|---|---|---|
| 457, and by their look 65, 794 and 1767 | `chown` | `EPERM` from a `chmod` by the new owner |
| 732 | `open` with `O_TRUNC` | the old size from `SEEK_END`, through another inode of the file |

Seeds 726, 1197, 2345, 2669 and 2683 fail on sizes or bytes, and 1300, 1626 and 2387 on rights. They have not been traced.

## Cause

The caller is answered `EINTR` at once, so the kernel does not apply the change. The node puts the kernel right only when the call has run to its end (`Adapter::undo`).

## What was tried

Nothing yet. A [rename that has been made](bug-a-killed-rename-made-lookups-say-estale.md) is now answered with success, and the same should do for a `SETATTR`.
The attributes of the file's other inodes can be expired before the answer, since that never blocks.

## Test

`a_killed_chown_has_reached_its_own_kernel_when_it_is_reaped`, in `crates/cli/tests/killing.rs`, is expected to fail.
