# Runs of `allmend torture`, after `4eb8f01`

[docs/reliability.md](../../docs/reliability.md) has the method. All ran on Linux 7.3.

## The hour, on `2f6aee4f`: failed

    allmend torture --nodes 64 --rate 40000 --duration 1h --size 200T --journal-size 256M --top-up --deep-paths --crowd --fine-print --corners --seed 1490790659

It had 16 of a machine's 32 cores, and builds had the rest. **It asked for 40,000 calls a second, and got 9,132,** of which 3,145 topped up. Its cores were over 90% busy when they were sampled.
So twice the cores will not be enough for the rate: that build needs about 1.7 ms of processor time for a call of this load.

| | |
|---|---|
| Calls | 38,199,120 in 3,649 s |
| Node failures | 2,415 |
| Longest recovery | 16.5 s |
| Longest wait, and on files that the dead never touched | 8.7 s; 0.72 s |
| Oldest unclosed write that a crash took back | 0.41 s |
| Broken | "A fenced node fails every call and exits", in 2 of 1,646,020 observations. No other promise. |

Each of the two was a step of a probe, on a node that had been cut off and recovered. They took 23 and 25 µs, so the kernel answered without the node.

**Which steps they were is not known.** The report did not name them, and I had started the run in a private `/dev/shm`, so its history went with it. Give such a run a `--dir` that lasts.

The likely one is the `fchmod` of `former_owner`. The kernel refuses a stranger with `EPERM` before it sends any request, and the script counts that refusal as an answer.
That is [known](../bugs/new-owner-cannot-set-an-acl.md), and probably failed an earlier hour too. A node that is only cut off has no way to change it.
To look for others, I fenced a node and made 16 of the kinds of calls that the probes make. Once the node had ended, only that `fchmod` said anything but `ENOTCONN` or `EIO`.
My first guess, that a dying node overwrites the owner as it hides a file's end, was wrong: the true owner gets `ENOTCONN`.

**A stale `fstat` is not excluded.** It would look the same, since a probe's verdict is dropped when one of its nodes dies.
So the judge was left as it is. Each step now carries its file and line, and the next report will name it.

## Nine minutes aimed at that, on `4055ec93`: passed

`--nodes 12 --rate 300 --duration 9m --faults partition,pause,double-kill --fine-print --corners --seed 5` made 1,327,717 calls beside 145 node failures. That is a seventeenth of the hour's failures, so it says little.

## The 18 minutes, on `d9784fec`: passed

The hour's command with `--duration 18m --races --controllers 2 --seed 20270105`, on 24 cores. **It got 12,905 calls a second of the 40,000,** of which 5,609 topped up.

| | |
|---|---|
| Calls | 16,590,777 in 1,150 s |
| Node failures | 527 |
| Longest recovery | 20.3 s |
| Longest wait, and on files that the dead never touched | 19.5 s; 1.75 s |
| Oldest unclosed write that a crash took back | 0.39 s |

## Seeds of the simulator, on the same commit

| Arguments of `allmend-sim` | Outcome |
|---|---|
| `--trash --quotas --scrubs --from 8000000 --seeds 3000` | None failed. |
| `--syscalls --from 7000000 --seeds 8000` | **7005836 and 7007078 failed:** a plain `rename` said `ESTALE`. |

Two recent changes touch what a rename's lookups tell the node, and were the first suspects: [names presumed absent](../decisions/publishing.md), and [a source's sighting that is ignored](../decisions/flags-and-overlays.md#overlays).
[The cause](../bugs/a-renames-source-was-taken-for-its-target.md) was neither.
