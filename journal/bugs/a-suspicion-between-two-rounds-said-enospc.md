# A suspicion between two rounds made a volume with room say `ENOSPC`

## How it showed

Found by the simulator: seed 60026892, on `e2fdc14`. An allocation was refused while a deleted and closed file had 32 MiB to give, behind a lock that was slow to come.

## Cause

A call sits out the waits for locks that had begun by its second round, and knows them by their age (`fs/src/space/lock_waits.rs`). Such a wait is given up when any node is suspected.
A round that sees the suspicion is incomplete, and starts the count again. But this node was suspected and cleared between two rounds. The next began a new wait, which was too young to be sat out.

## Fix

Any change of view starts the count again (`Waiters::enter_view`). That also covers a wait that has died with its node.

## Test

`space_behind_a_slow_lock_is_waited_for_though_a_node_is_suspected_between_two_rounds`, in `crates/fs/tests/fs/full_volume.rs`.

## Cost

After a change of view, a true `ENOSPC` takes two more rounds.
