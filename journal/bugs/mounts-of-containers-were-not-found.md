# The node knew only the mount that it had made

**Fixed.** Two finds of a tester (a model), with no fault.

## How it showed

- A file was bound into a container, and another node replaced it. Within 2 s the bound file said `ESTALE`.
- The host had unmounted, and a job worked on in a private copy. Another node renamed a directory above it, and `getcwd` said `ENOENT` for good.

## Cause

The search for a removed file's holders covered descriptors, working directories and roots, and no mounts. The walk that follows a move began only where the node had mounted.

## Fix

Both go through the tables of mounts of all namespaces (`mountpoint/everywhere.rs`). The walk does so only if its first path fails.

## Cost

A search for holders reads two more links for each process, and one table for each namespace.

## What is left

A mount that lies inside another of the same volume is passed over, since the way there sends requests. So is one that is covered or detached, or in a namespace without a process.
No walk is made where only a subdirectory is still mounted.

## Test

`tests/coherence/containers.rs`. Both fail without the fix.
