# The question for separate machines

**Does the rate of `farm` grow with the nodes, toward 625 operations a second for each, and what stops it?** And is every answer still right when a machine loses its power under that load?

It has not been answered on today's code.

## Why one machine cannot say

An operation costs about 430 µs of processor time, all told. So 32 cores carry 75,000 a second, which is the share of 120 nodes. A thousand need 275 cores, and take 8 just to idle.
On one machine a keeper that everybody wants also gets only its share of a core, and [that is what fails first](crowds.md#a-fourth-loop).

## What may stop it

Written down beforehand, to be checked against the run:

| Limit | Expected at | Shows as |
|---|---|---|
| The disk's link: assets that each node reads for itself | 500 MB/s is about 50,000 operations a second, from cold | the disk's bytes stand still; `--warm` lifts it |
| The owner of the hottest directory, which has one thread and a sixth of all frames | 200,000 to 400,000 | one node at a full core; creates and renames slow first |
| The keepers of the top directories, from cold | some hundreds of nodes | `locks.detours`, and waits "for its keepers" |
| The stand-in disk's eight cores | 300,000 commands a second | its processor time |

## The run

The smallest that shows a trend is three sizes. With four nodes to a machine of four cores, that is 16, 32 and 64 machines, and one more for the disk.
`scripts/hosts` has each step, and [docs/scale.md](../../docs/scale.md#method) the commands. At each size: flat out, and then at 625 a second for each node, with one machine's power cut in the middle.

A second question has come up since, which the 64 machines can answer with 16 nodes each: **is the [collapse of 1,024 cold nodes](crowds.md#a-fourth-loop) the cluster's own, or only that of 32 crowded cores?**

## The rehearsal

    scripts/hosts rehearse 4 3 --scale 0.05 --rate 1000 --warm-up 1s -d 8s

Four network namespaces on a bridge, each with its own processes and mounts, on a busy machine. The fourth lost its link and all its processes after 2 s. The other nine nodes waited 0.44 s at most, and gave no wrong answer.
378 answers were held against other hosts' changes, and `fsck` found the volume clean.
