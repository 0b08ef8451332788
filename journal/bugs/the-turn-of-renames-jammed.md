# The turn of renames jammed when jobs were killed, and held up leaves and upgrades

A tester (a model) [found it](../checks/promise-check-88b82143.md#finds) at `88b82143`. No data was lost. `e0fb3075` had no [turn](../decisions/renames-take-turns.md), and none of this.

**The cause.** A wait for the turn, and a reservation of it, ended only by timers and by the caller's next request. Both assumed a caller that lives and a node that goes on serving.

| What was seen | Why | The rule now |
|---|---|---|
| Five jobs were killed each second, and renames waited for over 45 s | A killed caller's second try stayed in the queue, and then kept its reservation for a second. The queue grew faster than it drained. | The wait ends when the call is no longer wanted. A caller that has had a signal may be quiet for only 0.1 s, since a kill is not acted on for 0.2 s. An abandoned call counts as holding no lock. |
| A leave took 31 s and exited with 1. Reloads took 6 s. | The reservation's timer waits for calls that may hold locks, and for the backlog. Neither need end once the node has stopped answering. | A leave and a hand-over end the reservation. A leave also ends the waits. |
| An upgrade held up renames for 30 s, and was refused | A second try that waited for the turn counted as a call under way. The turn's holder needed a request that the hand-over held back. | Each try of a hand-over first lets the reservation end, for a second at most, while it still serves. Second tries leave the queue, and wait like calls that have not been let in. |
| `ESTALE` at takeovers | The successor took a second try for a first, and sent it back. The kernel makes no third. | The tables have a note of those threads (`takeover/second_tries.rs`). An older release ignores it. |

The tester's drivers, once each, on three cores of an overloaded machine. The rules were measured only together.

| Driver | Before | After |
|---|---|---|
| Five jobs killed each second | over 45 s | slowest of 3,224 renames 1.4 s; one `ESTALE` |
| Leaves, one after another | 1 of 5 took 31 s | 19 leaves and no failure; slowest rename 0.5 s |
| Reloads beside renames | 6 of 16 took 6 s; 11 `ESTALE` | 17 took 0.1 to 0.3 s; no `ESTALE` |
| Faults of nodes that rejoin, seed 106 | 17 `ESTALE` in 40 faults | 1 in 24 |

The tests are in `tests/rejoining/turns.rs`. Two hold the reservation's timer at a failpoint, so they do not show which of its waits was the endless one. That is from reading. The rules on signals and on abandoned calls have no test of their own.

**Not built:** a hand-over that lets second tries in until none is left. They can wait in the kernel for a call that it holds back, and so can the move that another node is waiting for.

## Two more that the simulator met

The change shifted its timings, and seed 1 of `--syscalls --kills names` then said `ESTALE`. The second walk had led to another directory, so the lookup of the new name did not match the goal.
Its `ENOENT` passed for the failure of the rename, and the reservation ended 10 ms later. An absent name that ends like the goal now allows 0.1 s, unless it is the old name itself.

Seeds 225 and 1187 said it too: 2 of 1,500, where none of 2,400 had before the change. Each second try had waited for the turn, found its file gone, and given the turn up. Then the name came back.
Such a one now keeps the turn, with 0.1 s of quiet. The tests of claims took no longer: 35 s for 50 s, and 5.6 s for 5.8 s.

## What is left

- A second try that has its kernel's locks when its node ends may be in the way of the next mover, and then says `ESTALE`. The one in seed 106 overlapped a cut of its own node, and was not traced.
- Whoever has lost a race for a file before he queues gets no turn, and says `ESTALE` if the name comes back while he is in the way. The tester's race for an open file gave 7 in 3,610 renames before the last rule, and 4 in 4,241 with it.
  The one among the killed jobs took 0.4 s, which fits that, and was not traced. To answer `ENOENT` instead would be right only if it is still the same call, which the node cannot know.
