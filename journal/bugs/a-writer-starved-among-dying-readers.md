# A change of a shared directory starved while nodes kept dying

Found by `torture --rejoin` on 64 nodes.

## How it showed

[With ten deaths a second](../checks/final-runs-6c2263db.md#ten-minutes-with-rejoining-a-quota-a-trash-and-checksums-failed-three-times), changes of the directories that all jobs share waited for over 20 s, for one dead node after another. Upgrades of their nodes were refused.

## Cause

A request that waits on a silent node lets others pass, and recalls nothing from healthy holders. So a writer had its turn only at a moment when no reader was dead. Meanwhile the healthy readers kept the lock and died with it, and their successors took it anew.
With a recovery of half a second and ten deaths a second, such a moment hardly comes.

## Fix

A writer that has outlasted all who were suspects when it first stalled, and meets another, is *overdue*. It recalls the healthy readers, and nobody passes it. So no new reader can die in its way.

The requester keeps that state, and tells the keeper every 50 ms. The keeper cannot, since under such deaths its table moves about once a second. A keeper of an older release ignores the call.

## Test

`a_writer_gets_its_turn_though_some_reader_is_always_dead`, in `locks/tests/simulated/silent_holders.rs`.

## Cost

If a second reader dies while a writer waits for the first, the other readers wait with that writer, until the second one's lease is out.
