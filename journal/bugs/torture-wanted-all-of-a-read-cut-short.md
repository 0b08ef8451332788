# Torture wanted all of a read that a death had cut short

A run of 64 nodes without `--rejoin` (seed 1490790659, 185 node failures) broke "a fresh open sees every completed write" once in 271,008 reads: "Grown(1) ends before piece 11". Only that line was kept. A developer (a model) traced it.

## Cause

A cached read that is under way as its node dies [can end at a page](a-cached-read-ends-short-before-an-error.md), and the next call has the error. That bug is still open.

The load knows it. If a read ends at a page, short of the kernel's own size, and the next read finds the mount dead, it records `ReadFirst`: those pieces must be fresh, but need not be all.
`check/cached.rs` judges the cached reads that overlap a change, and has demanded the full length of a `ReadFirst` too since 0ffce882. So the same read passed alone, and failed beside an append.

## Runs

For these, 19 of 20 visits went to two logs, and most reads were cached ones through a fresh open. There were 3 nodes.

| Nodes' build | Checker | Faults | Node failures | Reads cut short | "ends before piece" |
|---|---|---|--:|--:|--:|
| 2d18e68b | as it was | kills | 21 | 8 | 2 |
| With the fixes since | as it was | kills | 22 | 9 | 4 |
| With the fixes since | fixed | kills and pauses | 46 | 14 | 0 |
| With the fixes since | fixed | eight kinds | 42 | 23 | 0 |

All six reports named Grown(1), and a `ReadFirst` on the node that had just been killed. Both records pass the fixed checker.
So the sleeping watchdog and the spared size notifications, which were suspected, are not needed for this line. The first report cannot be judged again, so that it had this cause is an inference.

The first run's command was repeated once, on a machine with a load average of 86 to 219. None of its 212,894 fresh opens broke the promise, but it failed by two others:

- Ten calls hung, for up to 52 s. The three that the report quotes were renames. That build lacked [the last fix of their queue](../decisions/renames-go-by-pledges.md#runs). They were not traced.
- A probe's step was answered on a fenced node. It is the stranger's `fchmod` in `former_owner`, whose `EPERM` the script counts as an answer. [An earlier hour](../checks/torture-after-4eb8f01.md) had suspected that step.

## Fix

The checker demands no length of a `ReadFirst`. It judges each piece as before, and any other read that ends early still breaks the promise.

## Test

`the_part_that_a_dying_mount_returned_beside_an_append_need_not_be_all` in `tools/torture/src/check/tests.rs`. It fails without the fix.
