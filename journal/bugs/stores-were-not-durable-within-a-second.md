# Stores to a mapping were not durable within a second

## How it showed

A program stored to a mapping, and synced a directory ten seconds later. Its node was killed, and the store was gone.

## Cause

The kernel tells of no store, and keeps a dirty page for half a minute. Nothing asked it for them.

## Fix

While a file that is open for reading and writing has pages, the node calls `syncfs` on its own mount every 0.3 s, and in an `fsync` of a directory.
It then waits for the write-backs itself, and commits (`calls/stores.rs`). If no path leads to the mount any more, it drops the pages instead.

## Test

`a_store_becomes_durable_by_itself` and `an_fsync_of_any_directory_makes_stores_durable`, in `tests/coherence/mapping.rs`.

## Cost

A page that is stored to all the time is written three times a second, so a mapped file is a poor place for scratch memory. On a full volume a store is lost
sooner. Without a spare mount, [`umount` can meet the node's own call](own-syncfs-made-umount-fail.md).
