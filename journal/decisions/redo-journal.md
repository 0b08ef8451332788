# The redo journal

**Problem.** Every `close` waits for a commit, every lock handoff for a release, and every recovery for a replay. The
format is in `docs/format.md` and the four rules that make it correct open `crates/journal/src/lib.rs`.

## Commits

Differences are worked out when a commit is *sealed*, not when a transaction is appended, so a block that is created,
written and renamed within one commit is logged once. The price is that room must be reserved for the worst case, 4 KiB
a block, which caps a commit at about 250 blocks. A block's first record is laid over a blank header and not over zeros,
which saves logging the volume id and address twice. A small change to a full block costs one sector.

Two commits may be in flight. With one, a caller who just misses a commit waits for two round trips; with many, nothing is
grouped. We have not measured other values under load. It has become four since [each is read back](../bugs/a-lost-commit-passed-for-one-never-sent.md), which takes as long again.

## Release

Three serial round trips at most (commit, homes, record), two if the changes were already committed, none if a checkpoint
has passed them. Two ways to save one were rejected on paper:

- *Homes and record together.* If the record lands and a home is torn, nobody rebuilds it.
- *No record; compare versions at replay.* A torn home may be the dead node's, or a live node's write in flight.

A release names a position and voids only the images before it. Without that, a change made while the release was under
way would be voided before it had gone home. Waiting for a quiet moment instead would let a busy block starve it.

## Replay

The first plan had two passes: collect releases and forgets, then build images. One pass that *drops* images when it meets
those records gives the same result and reads the ring once, since nothing is written before the end. Memory is capped at
65,536 images; past that, higher addresses wait for another pass.

`cargo run --release -p allmend-journal --example replay`, with the real target on tmpfs over loopback, one run, 32 cores
at a load average above 60:

| 256 MiB journal | blocks written | replay | longest that other tasks waited |
|---|---|---|---|
| almost empty | 4 | 2.1 ms | 0.4 ms |
| full of one-sector commits | 8,192 | 462 ms | 1.2 ms |
| full of 24-byte deltas | 8,192 | 1,011 ms | 1.3 ms |
| full of whole blocks | 8,192 | 231 ms | 1.1 ms |
| full, every block different, adjacent | 65,000 | 467 ms | 13.7 ms |
| the same, scattered | 65,000 | 539 ms | 11.3 ms |

What bounds a replay is the number of different blocks, not the ring: 256 MiB could describe a million small inodes, or
4 GiB of homes. So checkpoints are also driven by dirty memory (32 MiB by default).

A failed checksum is read again before it is believed. Otherwise one bit flipped on the wire, in the last commit, would
pass for the end of the journal and silently lose confirmed work.

At first a replay read the ring, flushed, and began again if its session had changed meanwhile, since the disk might have
restarted and lost a commit that had been read. That is the rule for anything that others may still write, and with it a
replay never ended if no connection lasted for a whole pass. But a journal's writers are all fenced before its replay begins. So
one flush *before* reading settles what it holds, and a restart can take nothing away. Writing the homes never had the
flaw: each write is retried by itself.

A sector that the disk cannot read is no end of the journal. The last commit has no later one to vouch for it, so taking the
sector for the end could lose confirmed work in silence. Only where a readable sector shows the end are those beyond it ignored.

## Do the tests bite?

`tests/journal/faults.rs` passed 30,000 seeds of six faults each (27 ms of CPU a seed). We also checked it by breaking one
rule at a time and running its 1,600 default seeds.

| rule taken out | first seed to fail |
|---|---|
| replay honours forgets | 5 |
| release waits for its record | 5 |
| a change of owner logs a new image | 13 |
| release voids only what came before it | 27 |
| replay flushes before it acts | 153; with the flush before the read, 962 |
| replay starts again if its session broke (when it still flushed after reading) | 244 |
| a checkpoint commits again before it moves the tail | 1,275 |
| an image waits for its commit before going home | none |
| freed blocks wait for writes in flight | none |

The last two now have tests aimed at them, which fail without the rule.
