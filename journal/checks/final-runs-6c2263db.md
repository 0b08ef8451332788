# The long runs on `6c2263db`

[docs/reliability.md](../../docs/reliability.md) has the method and the commands. All ran on one machine of 32 cores, with Linux 7.3.

The code was first frozen at `da52e03c`. The checks of that found three wrong answers, in [a read](../bugs/a-stopped-node-read-around-its-own-write.md), [a punch](../bugs/a-punch-stored-a-garbled-read.md) and
[a takeover](../bugs/a-new-process-forgot-whom-it-spared-for.md#the-same-again). `6c2263db` has their fixes, and one change to the trash's search.

## The hour failed, and the 18 minutes passed

The machine did nothing else.

| | The hour | The 18 minutes, with races and failovers |
|---|---|---|
| Broken | [A fenced node answered one unlock.](../bugs/a-fenced-node-answered-an-unlock.md) The other 53 promises held. | Nothing. |
| Calls | 93,572,902 in 3,653 s | 27,192,555 in 1,128 s |
| Calls a second, of 40,000 asked for | **23,850,** of which 13,630 topped up | **22,434,** of which 12,423 |
| Node failures | 2,628 | 528 |
| Longest recovery | 16.9 s | 19.7 s |
| Longest wait, and on files that the dead never touched | 9.0 s; 0.55 s | 19.5 s; 1.59 s |
| Oldest unclosed write that a crash took back | 0.38 s | 0.39 s |

In the hour the cores were idle for 41% of the time, presumably during the faults. To make that up, the load would need about 68,000 calls a second in the rest.

I had expected it to fail by the kernel's refusal of a `chmod`, as [the hour before](torture-after-4eb8f01.md) may have. That did not come.

## Ten minutes with rejoining, a quota, a trash and checksums: failed three times

    allmend torture --rejoin --quotas --trash --nodes N --duration 10m --seed 20270108

It replaces five nodes a second of 32, and ten of 64.

| N | Commit | Machine | Outcome |
|--:|---|---|---|
| 64 | `b463c1b7` | idle | **Ended after 96 s:** [a restore took over 45 s](../bugs/a-restore-waited-for-the-deaths-to-end.md#on-64-nodes). The test was then changed to restore on another node, which is less strict. |
| 64 | `6c2263db` | load 500 | **Ended after 3 minutes:** three upgrades were refused, since calls on their nodes did not end within 20 s. The old programs went on, as documented. It was not repeated. |
| 32 | `6c2263db` | busy, then idle | **150 of the 3,336 renders that met a fault failed,** or 4.5%, where under 1% may. Every other promise held, through 3,090 fences and kills, 448 upgrades and 129 restored jobs. |

A run that ends early kills its nodes, and then reports the jobs that this fails and the frames that it can no longer read. So the first two say nothing about losses, for or against.

On 64 nodes hardly any work gets done: 1,034 jobs in three minutes, where 17,000 would fit. Every job makes a directory in the root and publishes into one that all share.
The logs show those two waiting for one dead node after another, and each kernel queues its callers behind that wait. So the refused upgrades probably need no busy machine.

## Seeds of the simulator, on `da52e03c`

| Arguments of `allmend-sim` | Failed |
|---|--:|
| `--trash --quotas --scrubs --from 8000000 --seeds 10000` | 2 |
| `--scrubs --from 9000000 --seeds 60000` | 2 |
| `--syscalls --from 7000000 --seeds 20000` | 3 |

None was a false checksum error. A seed repeats only on its commit.

| Seed | What happened | |
|---|---|---|
| 7018953 | A read gave zeros as its node stopped. | Fixed, as above. |
| 7013916, 7014583 | A `splice` said `EIO`, since the kernel did not take a size in time. | It looks like the known [overlapping truncates](../bugs/fill-waits-for-a-truncate-that-waits-for-it.md). Not traced. |
| 9022563 | **A healthy node was fenced.** It began a survey because of a node that was dying. Two nodes were recovered and one joined meanwhile, and it then took itself for the smaller side. | Open. |
| 8002973, 9019876 | **The reservation was gone** after controllers had died with their registrations, and the nodes stopped, as they must. | Open. The simulator takes the sentinel to be on the first controller, which it spares. Whether `mkfs` had put it on another is not known. |
| 8002217 | **A node never ended,** and its calls waited. It had been paused for 4 s, and the array then refused its logins, since it ties a session's name to an address. So it could not learn of its fence. | Open. Its fencer had probably taken over the name. |

## Other runs on `da52e03c`

Four readers raced a writer on another node that appended, saved over, cut and overwrote, each for ten minutes on busy cores. None of their 806,000 reads was wrong.
[The trials of a new user](a-new-user-at-da52e03c.md) have the package, the example, and volumes and nodes of `4eb8f01`.

## Not run

`scripts/soak`, `scripts/test-against-lio`, `scripts/test-under-systemd`, the restore of 50,000 files, and twenty minutes of `--rejoin` beside 16 busy processes a core.
