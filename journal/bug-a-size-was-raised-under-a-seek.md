# A size was raised under a seek

**Open.**

## How it showed

Found by the simulator. In seed 61267610 `SEEK_END` gave a size from before another node's truncate, which had returned. In seed 61175948 it gave the end of another node's write that was not yet durable. That node died, and the size went back.

## Cause

Probably this. `getattr` (`fuse/src/calls/attributes.rs`) checks a seek's size, and then waits while a new mode or owner is stored. Only afterwards does it note the seek (`sought_by`), so a raise of the kernel's size gets in between.

## What was tried

Nothing yet.

## Test

There is none in CI. The seeds repeat on `e2fdc14`, with `allmend-sim --syscalls --replay`.
