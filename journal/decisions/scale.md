# What grew with machines, nodes, files and age

The machines and the final figures are in [the record of those runs](../checks/scale-up-to-4eb8f01.md).

**The first run on 16 machines collapsed.** At 40,000 a second, calls in the hottest `scratch/` waited 50 s while the median operation took 1 ms.
A directory got a holder only if its last change was under 20 ms old. With a loaded disk 1.4 ms away one handoff takes longer than that, so the queue
itself kept the remedy away; and the two times came from different machines' clocks. Besides, each `mkdir` and `rmdir`, 68 a second there, took the lock from the
holder. Now a queue behind the lock counts as demand, whoever takes the lock becomes the holder, and directories are made and removed through the holder, in
doubt as files are. With all three the p99 went from 15 s to 118 ms; they were not measured apart. The price is that a directory in doubt is held while its parent
is awaited, out of order, so a call that wants two directories lets go of both after 200 ms. Having the holder make the directory itself would be simpler, but
after its death an asker could not tell its own `mkdir` from another's.

**The kernel kept every file of a walk.** After 1.75 million files the node had 1,049 MiB and the kernel 1.8 GiB, both still rising. Invalidating the entries works on any
kernel, but takes the directory's lock and detaches what is mounted on the file. `NOTIFY_PRUNE` drops only what is unused: 560 MiB and 125 MiB, flat to 10 million.

**Acknowledgements grew with the peers.** Among 256 nodes a link is idle for seconds, so nearly every message cost a probe and an answer as well: 83,000 socket writes a second
for 38,000 messages. Waiting 300 ms for each 64 peers gave 59,000 (the first run also had a few false suspicions). A cut that nobody is waiting on is noticed that much later.

**A total crash of 512 nodes.** All were mounted after 34 s; in another run six were still missing after 50 s. Nine in ten compare-and-writes lost, and the disk's link was full of reads.

| Tried | All mounted after |
|---|---|
| A longer pause between tries at the view, up to 3 ms a member | **not within 3 minutes.** 370 living nodes stood suspected; probably they were now too slow to clear themselves |
| Guardians divide the sweep of heartbeats among them (kept) | 30, 29 and 20 s |

The wrong guess was that the losers' retries were the load. Each guardian also read all 256 KiB of heartbeats at every tick, which delays heartbeats and makes more guardians.
That loop is damped, not shown to be gone. The real cure is for one node to write many nodes' changes in one view.

**Extents on an old volume.** Taking only a group's longest runs, and giving a pool's short ones back to join their neighbours, gave a mean of 172 extents a frame against
175, so it was taken out again. Churning more than twice as fast doubles the count, probably because deleted files keep their blocks for a second and the volume is fuller than it seems.
What did help is in [age](age.md).

**One slow machine sets the p99.** Eight nodes at 8,000 a second had 94 ms when one of their two machines lost 40% of its time to its host, and 14 ms on two sound ones.
Holders and keepers are not chosen by speed.
