# A look into `/proc` that failed passed for an answer

**Fixed.** Found by a tester (a model), in 5 runs of 5.

## How it showed

A job had lost its lock and was barred. Its node had a limit of 1,024 descriptors, and 1,100 idle connections came to its port. The barred job then overwrote what the lock's new holder had saved.

## Cause

Every look gave `None` both for "it has gone" and for `EMFILE`. A caller that has gone need not be refused. And strangers at the port got 2,304 descriptors, whatever the limit.

By reading, the same `None` stood for an answer in these places:

| The look | What its failure meant |
|---|---|
| The list of processes, a parent, a process's children | A loser's job had no members to kill |
| The descriptors and mappings of all programs | A takeover found no holder of a lost write. A removed file had no holder, and was freed. |
| `pidfd_open` of a victim | A job with more processes than the node had descriptors was barred, and not killed |
| The state of the last node | It had ended, so its successor could begin |
| The state of a thread, in the watchdog | It had run, so the size could be raised under its seek |
| A caller's system call, memory and mappings | Its buffer lay in no mapping; its append had no flag |
| `/proc/locks`, and the gate's own marks | There was no write lease; the gate was no longer needed |
| The descriptors in a supervisor's message | The mount had no read gate |

Two lists were also torn with no failure. `has_write_lease` read `/proc/locks` in several calls, which skips a line if an earlier lock ends. And `children` was read once, which gives only the first page.

## Fix

A try has three outcomes: `Seen`, `Gone` and `Failed` (`mount/src/looks.rs`). Its functions make a failed look again until it has one of the other two, so their `None` can only mean the second.
The watchdog, which may not allocate, and the gate handle `Failed` themselves. Each takes the side that waits.

The event loop looks too, and may be the only one who can free a descriptor. So it cannot just wait. The look is repeated on a thread with an empty table of descriptors of its own, where `EMFILE` takes a limit of three or four.

| Option | Why not |
|---|---|
| Pass `Failed` up to each of some hundred callers | Each needs a safe side of its own, and most have none but `EIO`. A shortage should cost time. |
| Keep a spare descriptor, and close it for the look | Any other thread can take it first. |
| Only bound the strangers | Peers, and the kept descriptors of callers, can fill a low limit too. |

Callers that have said nothing get a quarter of the limit (`env/src/lobby.rs`). `/proc/locks` counts only if it came in one call, and otherwise the descriptors are searched.

## Cost

Nothing while there are descriptors. Without, each look costs a thread. If none can be started either, or the limit is below five, the node stands still as in a pause, and may be fenced.
With a limit of 1,024, at most 256 nodes can be in their handshake at once; the others call again. Lists of descriptors are now read whole before they are searched.

## Test

The first three in `tests/rejoining/shortages.rs`, and one in `looks.rs`. The torn lists and the victims have none.

**A wrong guess:** the first test passed without the fix at first. Its job ran as root, and got `EIO` for another reason. It fails since the job is an ordinary user's.
