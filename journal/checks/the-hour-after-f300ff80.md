# The hour of faults, on `f300ff80` with one fix

The program was a release build of `f300ff80` with [the fix of the searches for holders](../bugs/searches-for-holders-starved-the-farm.md). The command and the seed were those of [reliability.md](../../docs/reliability.md#results).
**The machine was not idle.** The run had 14 of its 32 cores, and compilers and tests filled the others. The load was over 400.

| | |
|---|---|
| Calls | 19,046,213, of which 4,090 a second were answered, where 40,000 were asked for |
| Faults | 301 of 15 kinds, with 1,743 node failures |
| Longest recovery | 23.87 s |
| Longest wait | 10.28 s, and 3.83 s for files that the dead never touched |
| The oldest unclosed write that a crash took back | 0.46 s |

**It failed.** Eight of 336,524 calls on untouched files took over 2.5 s. The three that the report shows ended together, 8 s after a node was cut from the disk.
[The rig had stopped all its clients](../bugs/torture-stopped-its-own-clients.md) for that time. Every other promise that the run tried was kept: nothing was lost, no answer was stale, no survivor's call failed, and no healthy node was fenced.

The rate is a sixth of that on `6c2263db`, which had all 32 cores. Fewer cores do not explain all of that: [the nodes' searches of `/proc`](../bugs/searches-for-holders-starved-the-farm.md#under-torture) have a part in it.

## Ten minutes with `--rejoin`, on `af4a1b37`

`torture --rejoin --quotas --trash --nodes 64 --duration 10m --seed 20270108` passed for the first time, in its one run, on an otherwise idle machine. It made 749 kills, 725 pauses, 735 cuts, 352 splits and 352 upgrades, and restored the work of 27 jobs.
0.4% of the renders that met a fault failed. Most jobs with mappings still do, and the limit of 1% does not count them.

## One failure among the tests

`while_a_node_leaves_no_seek_finds_the_size_that_hides_the_end` failed once, on `dff180a9`: the node gave up leaving after 25 s. The test keeps its seekers on the last core, at the lowest priority, and a campaign of the simulator in another scheduling group had that core too.
A [loan of priority](../bugs/a-starved-job-holds-up-a-file.md) does not reach across groups. That is the likely cause, and is not proven.
