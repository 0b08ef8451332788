# An hour of `farm` on a starved machine

At d6dd041d [this hour](final-runs-after-88b82143.md) fell behind on a busy host, and was ended after 13 minutes for its driver's memory. A starved host may cost time, and nothing else. So it was run again with that command, at 2d18e68b.

**It had 8 cores, a quarter of what the rate needs,** since the rest of the machine was building. A first try shared all 32 with those builds. It fell 25 s behind, had caught up after 70 s, and was then stopped to make room.

| | |
|---|---|
| Operations a second | 8,489 of the 40,000, so steps waited for up to 59 minutes from when they were due |
| Faults | 186 kills, 184 stops and 184 unmounts |
| Wrong answers, failed calls, single calls of over 30 s | None, the audit included |
| Healthy nodes fenced under load | None. They were suspected and cleared themselves 1,748 times. |
| Memory | 753 MiB for the largest node, and under 4 GB for the driver after 22 minutes |
| **When all 64 unmounted together** | **Ten were fenced, and five of those did not leave cleanly.** So the run failed, and there was no `fsck`. |

As they left, nodes stood still for 2 to 4 s again and again. Each time they dropped their path to the disk, and a new login took up to 22 s. [They now keep it](../bugs/a-stall-cost-a-node-its-path.md).

**The hour has still not been run on a machine that can hold its rate.** [On separate machines](an-hour-on-separate-machines.md) it has.
