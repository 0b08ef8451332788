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

## The bad state came back

With other seeds (`ALLMEND_SIM_SHIFT`), one run in 50 still had over 800 changes of owner, and a median above the test's limit. A call that knew one owner went there without asking for the other. So two owners kept taking the parents from each other, and their callers used up their tries at once and joined the queues for the locks.

| | Seeds | Over the limit | Most changes of owner | Longest move |
|---|--:|--:|--:|--:|
| As it was | 153 | 3 | 1,335 | 5.3 s |
| A second try learns both owners | 152 | 3 | 1,505 | 4.4 s |
| From the third try on, it first rests for a quarter of its age | 298 | 2 | 1,090 | 5.2 s |
| **Both** | 450 | 0 | 544 | 4.2 s |

Two guesses changed nothing in 46 seeds: that owners gave up for too many questions, and that the call whose own node is the lower insisted too soon. The rest is at most 0.25 s, and only for moves of directories, so no other call waits longer for a dead owner.

## Test

`no_move_starves_while_all_nodes_tangle_a_few_directories`, in `crates/fs/tests/fs/owners/ring.rs`.

## Cost

A node's own directory goes to the owner of a shared one whenever it moves a subdirectory between the two, as before, and the moved directory may now get that owner too.
