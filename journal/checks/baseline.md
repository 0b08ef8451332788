# The baseline

The baseline is `08ef9d0`, tagged `baseline`: the first commit seen to run `farm` on 64 nodes and 200 TB for ten minutes, with a node
killed and remounted every 20 s, and nothing wrong, lost or hung.

    scripts/measure --fault kill --victims 1 -- --rate 10000 --duration 10m

It gave 0 wrong answers, 0 errors and 0 hung calls over 30 kills, and a clean fsck. The longest wait on a healthy node was 728 ms, and 38 ms
for untouched files. The rate is a quarter of the main job's because the machine was shared.

**It is not untuned, as it should have been.** The first commit that mounted, `767dff9`, was meant to be the baseline and failed that run:
no wrong answer, but 158 `ESTALE` errors and 621 calls over 30 s, while other work drove the machine's load past 400. The errors were a bug
(a second guess at a slow directory's attributes). The hangs were hot directories passing their locks too slowly ever to catch up. Holders
and the removal of name locks had landed before the run was repeated, so both commits are given.

| flat out, 64 nodes | `farm` | `hotdir` | `private` | `stream`, MiB/s written plus read |
|---|--:|--:|--:|--:|
| `767dff9`, three runs on a quiet machine | 24,880 to 48,339 | 942 to 1,204 | 108,619 to 163,171 | 6,209 to 7,034 |
| `08ef9d0`, one run on the machine and storage of the peers | 60,419 | 6,851 | 240,842 | 14,869 |
| MooseFS there | 35,548 | 14,076 | 13,118 | 3,792 |
| CephFS | 4,977 | 329 | 5,182 | 1,824 |
| GlusterFS | 1,354 | 4,115 | 6,211 | 4,507 |

That machine was busy throughout. Allmend ran at a raised priority and the peers did not, so the ratios flatter it; the peers' `farm` figures
on an idle machine are 36,500, 7,500 and 1,800. Later comparisons are in [the record of speeds](speeds-up-to-4eb8f01.md).
