# A killed program's extension reaches mappings and `splice` late

**Open.**

## How it showed

In the simulator. A program is killed in a call that has extended a file, and is reaped. For a moment a mapping
or a `splice` of a file that is already open can still go by the old size.

A seed of `--kills all` also showed an old size to `SEEK_END` after a killed truncate. That was the model's fault: it did not invalidate the attributes on `EINTR`, as `fuse_do_setattr` does.
Three earlier seeds failed after killed truncates too. They no longer do, and were never traced.

The same comes if the writer's node dies before it has told everybody. In one simulated run a load got `SIGBUS` at the old size 3 ms after such a write had failed,
and the word came just afterwards.

## Cause

Those go by the kernel's size, and a call normally returns only once every node has raised that. A killed caller waits only 0.4 s for that.

The same holds for the owner that a `chown` has set, by which a kernel judges a change through a descriptor. No kernel can be given it while the file's lock waits for a stalled disk, not even the caller's own.

## What was tried

A killed caller is now [kept while the kernels are told](bug-a-killed-change-reaches-its-own-kernel-late.md), which ends the bug unless a node or the disk is silent for longer than 0.4 s.
To keep it until then would break the promise that it ends within a second: it would hang through an outage.

## Test

`a_killed_writers_extension_has_reached_every_kernel_when_it_is_reaped`, in `crates/cli/tests/killing.rs`, is expected to fail.
