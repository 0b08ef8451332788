# Name locks: built, measured, removed

**Problem.** Dropping a directory's entry from the kernel prunes its subtree and breaks `getcwd`. If every entry rested on its
parent's lock, each create in `/shots` would drop every shot on every node.

**First design** (up to `162a921`). An entry for a directory rested on a second lock, which only a rename or `rmdir` of that
directory took away.

**What showed the cost.** On `farm` at 40,000 operations a second there were 46,000 lock requests a second, more than one an
operation, and 37,000 of them were first visits. An asset lies 6 to 8 directories deep and each directory cost two locks.

**Why it was not needed.** The adapter had meanwhile found a way to drop nothing at a recall ([kernel-caches](kernel-caches.md)):
it expires the directory's attributes, and checks the cached names at the `GETATTR` that the next walk must make. A name
that is still true stays. That is all that the name lock was for.

| `farm` at 40,000, one run each on a busy machine | lock requests/s | peer messages/s | p99 | p99 of mutations |
|---|---|---|---|---|
| with name locks, after 3 s of warming | 46,462 | 246,926 | 3.6 s | 6.7 s |
| without (`ca7b060`), after 12 s | 19,411 | 124,351 | 10.9 ms | 17.9 ms |

The runs differ in warmth too, and that commit also kept inodes with the keepers, so the table overstates this one change. The
first run was past saturation, which is why its waits are seconds.

The price: a subdirectory of a directory that has a holder elsewhere is looked up at every walk.

## What is left of a lookup's cost

A sample of 8,000 lookups on `farm` showed that three in four were given a full timeout: they were first visits, or came back when it ran out. Timeouts end
within the 0.5 s lease, and a node visits most directories less often than that. A longer lease would save some of them and
add its length to the wait after every death, which is the first number that matters, so it stays.
