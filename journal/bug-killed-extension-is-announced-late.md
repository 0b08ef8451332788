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

Those go by the kernel's size, and a call normally returns only once every node has raised that. A killed caller is let go without waiting.

## What was tried

Nothing that was kept. To raise a size can mean waiting for a read, and so for the disk. A killed program would then hang through an outage.

## Test

`a_killed_writers_extension_has_reached_every_kernel_when_it_is_reaped`, in `crates/cli/tests/killing.rs`, is expected to fail.
