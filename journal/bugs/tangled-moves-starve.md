# Moves of directories starved when all nodes tangled the same few

## How it showed

Under load on a slow disk, one move among four directories took 32 s, with no fault. In the test, with 48 nodes and 20 ms for a write, half of the moves took 2 s and the longest 10 s.

## Cause

Every mover fetched both parents and became their owner, and went on fighting for them after they had been taken away again. So no node ever had all that a move needs.

## Fix

Tangled directories gather at one owner (`names/rename.rs`, `names/scope.rs`):

- A move is forwarded without a fetch of its other parent, to the owner in the lower slot.
- A node that fetches directories for a move becomes the owner of each that is in demand, and not only of the parents.
- A call that loses one of its parents to another node follows it there.
- A call that wants two directories holds on to one for as long as it is old.

Without the second rule the farm has two stable states, and in half of the seeds it stayed in the bad one: a thousand changes of owner for 480 moves.

## Test

`no_move_starves_while_all_nodes_tangle_a_few_directories`, in `crates/fs/tests/fs/owners/ring.rs`.

## Cost

A node's own directory goes to the owner of a shared one whenever it moves a subdirectory between the two, as before, and the moved directory may now get that owner too.
