# A machine that had stalled before was fenced early

## How it showed

In [an hour on separate machines](../checks/an-hour-on-separate-machines.md), one lost 46% of its time to its host. Its node was suspected and cleared itself, and 18 s later it was fenced after 380 ms of silence. Another node went in the same way, 34 s after its suspicion.

## Cause

A node asks for more time after a stall, but half of that is forgotten every 2 s. That suits a passing overload. A machine that its host starves stays so for minutes, and its watchdog stands still with it.

## Fix

A node that has been suspected for a stall reads the others' heartbeats. If they were punctual, it asks for no early fence for five minutes (`ask_for_time_if_shaky` in `liveness/strain.rs`).
A stall that many share does not count, or each busy moment would slow the next recovery. Nor does one in work for which the node had asked for patience.

A successor inherits nothing. A node that is fenced at its first stall cannot tell that from a pause by an operator, after which the next death should cost 0.5 s again.

## Test

`early_fences::a_machine_that_has_stalled_by_itself_has_the_usual_patience_for_five_minutes`.

## Cost

In those five minutes the node's death takes as long as without `--rejoin`: 0.7 s if it is killed, and 1.5 to 3 s if it falls silent. A first stall of over 350 ms still gets it fenced, as it did twice in [a second hour](../checks/the-hour-on-separate-machines-again.md).
