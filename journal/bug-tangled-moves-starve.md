# Moves of directories starve when all nodes tangle the same few

**Open.**

## How it showed

Under load on a slow disk, one move among four directories took 32 s, with no fault. In the test, with 48 nodes and 20 ms for a write, half of the moves take 2 s and the longest 10 s.

## Cause

Every mover fetches both parents and becomes their owner, and goes on fighting for them after they have been taken away again.

## What was tried

Commit `77fbcec` forwards such a move to one owner, and lets a call hold on for as long as it is old. That took the longest wait to 2.5 s, but is tied to other changes of ownership there, and has not been brought over.

## Test

`no_move_starves_while_all_nodes_tangle_a_few_directories`, in `crates/fs/tests/fs/owners/ring.rs`, is expected to fail.
