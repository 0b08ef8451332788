# The turns on the real LIO

Runs by a developer (a model) of the tests' build, on Debian's LIO of Linux 6.1.197 and 6.12.124 in emulated guests. Each was made once, on four cores of an overloaded machine, so trust the counts and not the times.
**No slot was shared and no synced file was lost. Sixteen nodes got their twenty rounds only in [a second series](#again-at-2d18e68b):** the first had to give the machine back.

## Starting together

In each round all nodes start at once, and each saves eight files with `fsync`. One is killed in the first 2 s. Once the rest have mounted, one is killed, one is paused for up to 4 s, and one is fenced by order. A write takes 5 ms. The `mkfs` of 0.2.0 had spoiled each target.

| LIO | Volume | Nodes | Rounds | Joins | Shared | Files lost | `fsck` | Until all had mounted |
|---|---|---|---|---|---|---|---|---|
| 6.12 | New | 16 | **19** | 287 | 0 | 0 of 2,087 | Clean | 4 to 30 s |
| 6.1 | Of 0.2.0 | 16 | **12**, and a part | 195 | 0 | **Not checked** | **Not run** | 7 to 78 s |
| 6.1 | Of 0.2.0 | 6 | 20 | 112 | 0 | 0 of 577 | Clean | 1 to 3 s |
| 6.12, with another vendor, product and company | New | 6 | 20 | 110 | 0 | 0 of 595 | Clean | 2 to 6 s |

- No bystander ended, and no job hung. A first start of the first row was given up after four such rounds, to give the guest more processors.
- On the volumes of 0.2.0, a mount was first refused beside a live node of that release. That node was then killed, and the first round mounted with no `allmend fence`.
- The build from before these fixes refused the renamed target, since two swaps won.
- With sixteen, the guest's processor was saturated and healthy nodes were suspected. On 6.12 the time fell from 30 s to 4 s as other work on the machine ended. How much of it is the waiters' listing of keys was not measured.
- There was one [reset](../bugs/a-reset-hung-lio.md) in the third row, and none in the first two.

## The reviewer's reproducers

| What it tries | 6.1 | 6.12 |
|---|---|---|
| [Two nodes take one slot](../bugs/two-nodes-took-one-slot-on-lio.md), with eight nodes | Not seen: 960 files kept | The same |
| [A late write behind 720 registrations](../bugs/a-cut-list-proved-a-fence.md) | No verdict: the mount is refused, as is meant | The same |
| [Half a login](../bugs/half-a-login-stopped-every-fence.md), of a read session | No verdict: none is opened | The same |
| The same, changed to stop the node as it reconnects, without CHAP | Fenced after 3.1 s. Before: not after 40 s | Fenced after 3.1 s |
| Sixteen idle nodes use up LIO | **Not run** | **Not run** |

The first three ran before the resets were taken out. Two more need no guest:

- [A full queue](../bugs/a-full-queue-turned-heartbeats-away.md): not seen. There were still 5 suspicions in 40 s, where there had been 48, and no void lease.
- [A full link](../bugs/a-full-link-saved-nothing.md): not seen. All 24 files were saved in 21 s, of which the link needs 17, and one path was given up.

The eight tests of `scripts/test-against-lio` that use LIO passed. Its last step, which tries the FUSE of Linux 6.1, was **not run**.

## Again, at 2d18e68b

A developer (a model) made up for what was cut short, with the release build, on three cores of a busy machine. Each run was made once.
The rounds were as above, by a new script. The `mkfs` of 0.2.0 had made each volume, and so spoiled its target.

| LIO | Nodes | Rounds | Joins | Shared | Files lost | `fsck` | Until all had mounted |
|---|---|---|---|---|---|---|---|
| 6.1 | 16 | 20 | 302 | 0 | 0 of 2,288 | Clean | 5 to 12 s |
| 6.12 | 16 | 20 | 301 | 0 | 0 of 2,308 | Clean | 6 to 10 s |

No bystander ended, and no job hung. The reviewer's reproducers ran unchanged, so on targets that were **not spoiled**:

| What it tries | 6.1 | 6.12 |
|---|---|---|
| Two nodes take one slot | Not seen: 960 files kept | The same |
| A late write behind 720 registrations | No verdict: the mount is refused, as is meant | No verdict |
| Half a login, of a read session | No verdict: none is opened | No verdict |
| Sixteen idle nodes use up LIO | Not seen: a save takes 69 ms, at 15 ms a write | Not seen: 68 ms |

- A full queue: not seen in two runs, with no suspicion and with one, and no void lease.
- A full link: not seen. All 24 files were saved in 20 s, and no path was given up.

Every step of `scripts/test-against-lio` passed: the eight tests on LIO, and **all 52 on the FUSE of Linux 6.1**. They were started in two parts, with test programs that were built beforehand from a tree some commits after 03adc536.

## On the stand-in

- At 0.4 s a read or write, three nodes that started together struck no flag in two runs. They had mounted after 30 s in one, and not after 40 s in the other. Before, they struck four and took 53 s.
- Of 4,000 seeds of the simulator at 1b556c49, seed 3020 failed with a healthy node fenced. Its disk is no LIO. That lost an answer, and held the node's next login for 1.6 s behind a late write. For the last 0.55 s of that the node was cut off from the others too.
  The simulator counts the cut among a node's troubles, and not the held login. Neither was changed.

## What was only read

| A reviewer's item | Now |
|---|---|
| LIO's bound on READ FULL STATUS, and a reset at each fence past it | [Fixed before](../bugs/a-cut-list-proved-a-fence.md) |
| A write's residual is not read | [Fixed](../bugs/a-short-write-passed-for-a-whole-one.md) |
| 1,024 neighbours on one subnet | The manual says what to raise. Not tried. |

The [rare bugs](../../tests/known-bugs/rare.md) of other arrays, full thin disks and bad sectors are **still open**, but for one: [dropped writes no longer use up the spares](../bugs/the-table-and-its-copies-share-a-block.md).
