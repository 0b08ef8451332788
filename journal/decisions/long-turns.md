# Calls that held the event loop

A node's heartbeat shares a thread with every call. On `ab92d23` one user took 80,000 one-byte locks and had 8,000 threads
wait for the last. Each change then woke all 8,000, and each of them searched all 80,000. A failed lookup beside that took
5.29 s, and no heartbeat was written meanwhile. It now takes 0.04 s (one run each; the new figure is of a debug build).

## Byte-range locks

There were three faults, and mending any two leaves a way in.

**The table was a list.** The options:

- *A small limit on locks.* Simplest, but databases do take thousands.
- *One ordered map for each locker.* A search asks every locker, and a user can make as many lockers as open files.
- *An interval tree from a crate.* A search must step over the asker's own ranges, and the asker can have them all.
- *An interval tree that can leave one locker out* (chosen). Each subtree keeps its farthest end, and the farthest of
  any other locker. That is 130 lines of our own, and every search is logarithmic.

**A change woke everybody.** Even at a microsecond each, a crowd stands in the run queue ahead of the heartbeat. Waking only
those whose ranges changed does not help, since they can all want the same byte. Waiters now stand in a fair queue, and
each wakes the next. My first version could lose a wake-up: tokio may make a task yield *before* it joins a mutex's
queue, so one that had seen a later change could get in front and go to sleep there.

**There was no limit.** It is now 65,536 ranges for each user on each node, and then `ENOLCK`. A limit for the node would let
one job take locks away from all others. An unlock that splits a range counts too, or one lock could be cut into billions.

## The others of this kind

Nothing that is cached yields, so any loop over something that a user can grow is a long turn.

| call | what a user can grow | now |
|---|---|---|
| `SEEK_HOLE`, `SEEK_DATA`, `fallocate` over what is mapped | a file's mappings | a tree yields after every 512 nodes that it visits |
| `fallocate`, punching, finishing a truncation | the number of transactions | they yield between transactions |
| `listxattr` | the names, all gathered in memory | it stops at 64 KiB, where Linux would fail it with `E2BIG` anyway |
| moving a directory | the depth | it yields after every 512 ancestors, and fails with `EXDEV` past 32,768, since it holds them all (0.17 s to let go of 60,000) |

## Keeping it so

Every node of the tests with real mounts panics if a timer is kept waiting for half a second of the thread's own processor time.
Timing single polls would have missed the storm, which was 8,000 short ones. Wall time would fail on a busy machine,
and whenever a test pauses a node.
