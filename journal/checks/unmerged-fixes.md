# Fixes that are in the history and not in the tree

These missed the freeze at `6586f03f`. They were recorded by `git merge -s ours`, so take them by `git cherry-pick`: a merge does nothing. **Their bugs are open.** No tester has finished trying any of them, and no cost is measured.

| Commits | What they fix | How far they were tested |
|---|---|---|
| `c7713e51..676132cb` | `fsync` after a lost write; jobs that outlive a lost lock, write or `chmod`; a job in `mmap` that ends a mount; a fenced node's unlock; a read-only close | 23 of 24 reproducer cases no longer show; controls were not run. 1,956 of 1,960 tests passed: two lacked tools, and the last commit is for the other two, **untested**. The new tests were not seen to fail without the fixes. Three older tests changed and one went, and need a second reader. |
| `6586f03f..5c2a39ad` | A copy into a dropped page fails the confirmation; an append that meets a fault; a ring's direct writes on old kernels | 37 tests, and no simulator. Never run on an old kernel. A loss stays silent across a takeover, past 32 MiB of later write-backs, before Linux 6.16, and for another node's `fsync` within 0.6 s. Five tests now accept an error in place of the bytes, and need a second reader. |
| `6586f03f..92e4454c` | Gateways that grant rights and confirm lost writes | No result was reported. |
| `a38fd0ec` | A failed flush that is repeated without its write; errors that are retried for ever | Three tests were seen to fail first. 433 tests and both reproducers pass. Not run against LIO. |

## Not begun

- **Every successor panics.** In `take_over`, bind the list of descriptors before the loop. The records that lead there leak when a killed job's `RELEASE` is answered by the heir, or taken for the node's own.
- A false end of file in a takeover. Hide the ends once the node has ended, but not when a lease lapses: [that was tried](../bugs/a-hidden-end-killed-appenders.md).
- Open files that are freed, and locks lost when all nodes reload.
- Scrub, `fsck` and checksums; stale listings and the followed directory; split appends; late writes, the jam of a shared directory, and partitions.
- The four loosened tests (restores in `torture`, the drills' load, the simulated crowds, the torn append), tests that are expected to fail for the new bugs, and the contradictions between pages.

## Traced

In the seeds 8002973 and 9019876 of `da52e03c`, no key was on controller 0, and each controller that had one lost it in turn. An idea is to register the sentinel on every controller.

## New finds

Two testers (models) found seven bugs: [with faults](finds-at-c7713e51/faults) and [in operating](finds-at-c7713e51/operating). A third, who was to check a record of calls against every promise, gave no report.
