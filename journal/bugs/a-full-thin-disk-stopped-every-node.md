# A thin disk that filled stopped every node

## How it showed

One `dd` filled the storage behind a thin disk. Each node stopped at its next commit, and none could mount again to delete anything.

## Cause

A commit goes to a part of the ring that may never have been written, and a new inode's home likewise. The journal took the disk's refusal for a failure.
A replay needed the same homes. A new node could not write its heartbeat or the copy of its journal's head.

## Fix

- Each journal keeps a mapped *reserve* behind its tail, which grows with its dirty blocks (`journal/src/reserve.rs`). A commit or a write to a home that finds the disk
  full unmaps a piece, and is sent again. A node that has none left asks the others. A replay uses the dead node's, and then the others'.
- From then on new files and data get `ENOSPC`, until the disk has had room for a second reserve. What is freed meanwhile is unmapped at once, as are the journals of vacant slots.
- `mkfs` writes the heartbeats and their lobby, the keepers' records and the heads' copies.
- With no reserve left anywhere, the write waits and the log says so.

Mapping whole journals would take 16 GiB for 64 nodes, and mapping each new block before its commit would put a write into every create. Neither was built.

## Test

`fs/tests/fs/thin_and_full.rs`: a deletion, a mount in a new slot, a mount after all have left, a recovery, and a disk that small files alone have filled.
`thin_storm.rs`, beside it, fills the disk again and again while nodes work and die, and reads back every file that was synced.
Some seeds of the simulator end with a full disk and a death (`sim/src/thin.rs`). They found that the lobby was not mapped.

## Cost

A mount on a disk that has UNMAP writes up to 8 MiB, which stay mapped. A burst of new files writes up to 32 MiB more. A journal under 64 MiB checkpoints sooner, since its dirty
blocks are held to half its size. There is one new message. UNMAP is sent on a full disk even with `--unmap-rate 0`. A volume made by an earlier release has no
sectors mapped for the lobby, or for slots that were never used, so a mount that needs one fails or waits while the disk is full.
