# A polled directory jams on a slow network

**Fixed for updates, and for removals and moves of files. Open for the other calls that an owner runs itself.** No answer is wrong. Found by a benchmark.

[On 16 machines](../decisions/many-machines.md), 64 warm nodes ran `farm` at 40,000 operations a second, with round trips of 3 to 6 ms. After 12 s the hottest `frames/` fell from 200 creates and renames a second to about 60.
Its calls waited for up to 18.5 s on every machine, while the other directories went on. The rate came back by itself after 14 s. No lock was waited for long enough to be logged. A machine's power was cut in that run, but 3 s after the jam had begun.

## The cause

An owner commits another node's update only if its caller [is known to have been waiting](../decisions/publishing.md#confirmations) since the name was last read. A listing reads every name, so the owner asks for a confirmation, and holds listings back meanwhile.
That *hush* lasts 20 ms at most (`HUSH_MAX`). An update that is overtaken a third time is confirmed **with the directory locked.**

Each of those adds a round trip to the wait of everything in the directory's queue. Once a confirmation and that queue take over 20 ms, the hush ends too soon, so every update is overtaken, so every update adds to the queue.
The directory then makes one change in a round trip for as long as more are asked for. On one machine a round trip is too short for that.

## The trials

One shot alone, at the rate of the hottest: `--scale 0.005 --rate 7000 -d 25s`. Round trips were lengthened to 10 ms, and the disk stalled once for 0.6 s. The build was `da52e03c` with these limits made settable. One run each.

| | Updates confirmed under the lock | p99 | Longest wait |
|---|--:|--:|--:|
| As it is | 2,716 | 14.8 s | 25.8 s |
| An update's term is 10 s, not 400 ms | 2,813 | 14.2 s | 28.6 s |
| Nothing counts as overtaken, which is unsafe and only shows the floor | 28 | 0.35 s | 1.3 s |
| **The hush may last 200 ms** | 41 | 0.40 s | 2.2 s |

The first two jammed from the start, and needed no stall. With the longer hush, 128 warm nodes flat out made **72,800 operations a second instead of 44,100,** and the longest wait fell from 5.1 to 0.7 s.

Three wrong guesses came first:

- **The directory was simply at its limit.** One shot alone, with only 128 jobs, carried 37,000 operations a second, five times that load.
- **It had lost its owner, and [passed its lock around](../decisions/hot-directory-queue.md) again.** Owners were made no more often than in a run without a jam.
- **Updates had outlived their term,** since the jam began just as waits passed 400 ms. Only 48 of the 2,716 had.

## A second jam

With 256 cold nodes and an overloaded disk, 30 to 50 ms away, the hottest `scratch/` jammed in both runs. A create waited for 29.4 and 30.1 s. Nobody lists that directory, and the longer hush was not tried there.
In each run one node, evidently its owner, logged hundreds of waits "for this node itself". Where that log was read they came 27 ms apart, about one trip to the disk.

So something slow is done under the lock for each request. It may be `may_serve`, which reads the view there when heartbeats are late, or the confirmation of forwarded calls. Neither has been tested.

## Fix

The longer hush would only have moved the jam. Instead, no update makes a round trip under the lock by itself. One that is out of its term, has been overtaken too often, or needs the view read joins a *batch* (`names/owner/batch.rs`).
The owner locks the directory once, has all of them confirmed and the view read side by side, and makes them before it lets go. Forwarded removals of files go in convoys, which now read the view side by side too.

The first version left removals at 4.0 s. The guess was that the owner had given the directory up, so convoys now go on until nobody waits. But in fact readers had taken the files away while their calls waited.
Such a call now fetches its file again, and joins the next convoy.

## Test

`fs/tests/fs/owners/jams.rs` has 192 jobs, with round trips of 24 ms. Without the fix the longest create waited for 4.8 s and the longest removal for 4.7 s. The limit is 1.15 s, and a create now takes at most 0.17 s.
The runs on 16 machines were not repeated, so the second jam's cause is still only inferred. [A third](a-hot-directory-waited-for-its-owners-disk.md) was found later.

## Moves

A move of the owner's file into another directory was still confirmed alone, and so was each rename to a name of its own, as when jobs claim frames. All calls on files that replace none now share the convoy of the removals.
Each fetches its other directory first, as it does its file. `and_so_are_moves_that_it_makes_into_another_directory` failed before.

## Two more, which seeds had hidden

A change to `mkfs` moved the simulator's random stream, and two tests failed. The first guess was the hush. It was wrong: neither test has an update that waits for one. `ALLMEND_SIM_SHIFT` was added to run a test on many streams.

**A convoy left out calls whose other directory was busy on the owner itself.** When that lock arrives, the calls that waited for it take it in turn, only to drop it and join the convoy. The convoy began between two of them, found the lock taken, and sent its members to be confirmed alone.
That happened to one node's 32 calls in every run, and only just kept the test's limit. A convoy now waits up to 1 ms for locks that are here, and a call that it has left out for its other directory joins the next.

**A convoy starved behind a node that kept replacing its own last file.** That node has the replaced file, so it sends updates. By the time the convoy had fetched that file, the name stood for the next. An update that would replace a file now gives way to a convoy that waits for the name, and joins it.

| | Before | After |
|---|--:|--:|
| Longest of 192 moves, in 200 seeds | 0.98 to 1.00 s | 0.26 s |
| Worst mean of the renames onto one name | 3.13 ms, in 200 seeds | 1.34 ms, in 400 |
| Seeds above that test's limit of 1.33 ms | 3 of 200 | 1 of 400 |

The usual mean is still 1.24 ms, since a convoy starts with the first call that is ready. To wait for those that are fetching their files would lower it, and was not tried.

## What is left

A forwarded call that no convoy takes is still confirmed alone: one that moves or removes a directory, exchanges two names, or replaces a file in another directory. That does not feed on itself, but it allows the directory only one such call in a round trip.
