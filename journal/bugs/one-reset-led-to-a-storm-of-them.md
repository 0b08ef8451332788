# In a failover, one node's reset led to a storm of them

## How it showed

Found by `allmend torture`, in the [18 minutes on 64 nodes](../checks/torture-up-to-4eb8f01.md#results) of `9698559`. A controller hung, and a bystander's `close` took 2.54 s, where 2.5 s are allowed.
Its node took 0.9 s to give up the controller, and then 1.4 s to drain that path, while eight nodes reset the logical unit.

On 16 nodes the logs show one reset being followed by two more within 45 ms, and nodes that then wait half a second for a login. In the simulator, one reset in the failover of 16 busy nodes
became up to 19, and a write waited up to 4.9 s.

## Cause

All nodes give up a hung controller within the same 200 ms, so their drains run together. One of them may need a reset, as when the disk drops its connection just then. That did three things to the others.

1. **It cost them their proofs.** Each logged in again. A drain that went on after a new login no longer trusted its own preemption, and reset the unit too.
2. **They hung up on commands that were about to be answered.** A lost answer to a preemption called for another reset. And an array may be slow to clear away the writes of a connection that has ended: the stand-in's
   `nasty` preset takes up to 2 s. The node's next login waits for those, and so does every reset, for those of all nodes. That is a fault which we ask of the stand-in, and no defect of it.
3. **It put off their failovers.** A tick that found the other path logging in was followed by one of 500 ms, as on a disk with one path.

## Fix

1. With only one other path, a preemption that is answered GOOD has taken that path's registration, whatever came before. The writes in doubt are sent again at that moment (`iscsi/src/registrar.rs`, and `tools/models/paths.pml`).
2. A connection that must end sends nothing more, but waits up to 100 ms for the answers to its writes and preemptions (`iscsi/src/connection.rs`). The writes are still treated as unanswered, since the reservation may have gone.
3. A node with several paths always ticks every 200 ms.

The second of silence stays. A shorter one would have a busy array's controllers given up for nothing.

## What is left

A drain still needs a reset if the answer to its preemption is lost, or the array has lost the registration, in which case every node with a write in doubt sends one. With three paths or more, it also does after any new login.
If the array drops the one connection that works, and then holds a write of it, the node waits for that on top of the failover.

## Test

`disk/tests/failover.rs`: `one_reset_in_the_midst_of_a_farms_failover_leads_to_no_other`, which fails without any one of the three, and `a_reset_makes_nobody_hang_up_on_a_write_that_is_about_to_end`.
The longest wait in the first is now under 1.3 s.

With real processes and the `nasty` preset, 46 hangs on 8 and 16 nodes led to 11 resets before the fix, and to 2 after it. The machine was too loaded for the waits to be compared.
`torture` passed with the same seed on 12 nodes, with failovers alone. The run on 64 nodes has not been repeated.

## Cost

On an array that does not answer aborted commands, a reset holds up a node with writes in flight for 100 ms longer.
