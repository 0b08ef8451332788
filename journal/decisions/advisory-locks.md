# `flock` and `fcntl` across nodes

Until this, the kernel kept these locks by itself, so each node had its own and SQLite on two nodes had none.

## Where the locks are recorded

- *A cluster lock held for as long as the program's.* Fits `flock`, but not byte ranges, `F_GETLK` or a lock held for hours
  (every wait over 3 s is reported as trouble). Not built.
- *One table a file, travelling with a cluster lock.* The table is lost with whichever node has it, and must then be rebuilt by
  asking everybody. An unlock, and so a `close`, would need the cluster lock. Not built.
- *Each node records only its own* (chosen). There is nothing to rebuild or to clean up after a death, and unlocking is local. The
  question is whom to ask. Asking every member would make the first lock on any file wait for any dead node. The lock service already
  knew who has a key pinned, and voids pins exactly when a node is fenced and its lease is out. So each file has a second cluster lock, its
  *turn*, which a node takes before it grants a lock, and which it keeps pinned while it has any.

The turn's key is not born with the file: a born key that nobody holds waits for its creator's replay.

The price is that shared locks take the turn exclusively too, and ask every node that has a lock on the file.

## Fairness

We planned to make a holder stand back after waking a waiter. It needs no code: the waiter asked last, so it has the turn cached, and
the holder that locks again at once has to fetch it first. `a_holder_that_locks_again_at_once_does_not_starve_a_waiter_elsewhere` shows it.
That was wrong once the holder's node had other waiters: see [lock-waiter-starves.md](../bugs/lock-waiter-starves.md).

## Closes

- The kernel never sends an unlock for a close. A process's locks end at `FLUSH`, the rest at `RELEASE`.
- Read-only descriptors are opened with "no flush", which saves a round trip in every read of a small file. That stays, unless the node has
  a lock on the file at the time of opening. Each range remembers the handle that it came through, and goes with it. Dropping all of an
  owner's locks at `RELEASE` would be wrong: a child may keep the old descriptor while its parent locks through a new one.
- `RELEASE` is sent after `close` has returned. So `flock file true` on one node followed by `flock -n` on another could fail. A node that is
  about to say "in the way" first reads the kernel's queue to its end.

## Figures

`flock` and unlock from Python, median of 2,000, on a machine at load 100: 11 µs on one node, 100 µs when two nodes take turns. The simulated
test (a kill, a power cut, a pause or a cut-off node under eight lockers) passed 1,500 seeds.
