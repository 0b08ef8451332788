# A mount that outlives its node: the rules, from a model

**Nothing here is built yet.** `tools/models/check-rejoining` checks the design.

## The problem

A fence ends every job on its node, so the others wait 3 s before they fence, and a cut of 2 s can still kill a render. If a fence were cheap it could come after 400 ms.
A [prototype](layout.md#the-prototypes) rejoined within one process, and 198 fenced nodes came back with nothing lost. But a fenced process must never write again, and that prototype knew nothing of what the kernel keeps.

## The design

The fenced process exits. A supervisor, which never touches the disk, keeps the kernel's connection and a table in shared memory, and starts a successor. That joins as after a reboot.

| Rule | What spin finds without it |
|---|---|
| A job is entered in the table before the reply to its change, and taken out by the commit. | The process dies between reply and entry, and the job goes on without its change. |
| So is a job that reads a change which is not durable. | It goes on from a neighbour's change that never happened. |
| The successor reads the table only once the old process has exited. | A paused process wakes, and answers one more call. |
| A change that the old process had begun fails. One that it had not is sent again. | It is made twice. |
| A job whose advisory lock was not kept for it is barred. | Two nodes' jobs have the lock. |
| A job that had a file mapped is barred, unless the watchdog has recorded that all pages went before the lease ended. | It has loaded stale bytes, which no request ever showed. |
| An inode that a barred job has mapped is poisoned for good: no fill and no write-back. | An old dirty page, or a barred job's store, is written over a newer file. |
| The successor has the kernel doubt every name before it answers anything. | Its first answer opens a gate with a stale name behind it. |
| An upgrade syncs, drops all pages and only then marks the table as orderly. | Jobs are spared that have lost a change or seen an old page. |
| Keepers withhold an upgraded node's advisory locks for its successor. | An upgrade fails a job. |

For the timers, with a tick of 50 ms, a lease of 5 ticks and a patience of 4:

| Rule | What spin finds without it |
|---|---|
| Locks go to others when the lease has been counted out, and not at the fence. | With a patience below the lease, a gate is still open. |
| A heartbeat states what is left of the longest lease so far. | A node that has just changed from 500 to 250 ms is counted out too soon. |
| A watcher goes by the patience that the node has stated. | A node that cannot rejoin is fenced early. |
| A watcher counts from zero after a stall of the disk. | Several short stalls add up, and a node that never stopped is fenced. |

The right-hand columns say what each switch was written to provoke. The check requires that an assertion fails; the trails were not read one by one.

## What follows for the build

- **The watchdog's record decides how many renders survive.** Every renderer maps something. Without that record, each would be barred at each fence.
- **A page belongs to an inode, not to a job.** A barred job shares it with its neighbours, and its stores ask nobody. So jobs that start later need another inode for that file, and a neighbour on the poisoned one fails too.
- **The patience must exceed the time by which nodes differ in finding the disk again.** The model assumes 3 ticks. A controller's failover can take seconds, so a watcher that has itself reconnected must keep today's allowance.

## Not modelled

What a job is, how the mappers of an inode are found, pins of unlinked files, a second inode for a poisoned file, the supervisor's own death, clocks that drift, and whether a rejoin ends at all.
