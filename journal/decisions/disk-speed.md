# A disk that is not the bottleneck

**The problem.** Every file-system operation is a chain of round trips to the disk, and the disk shares its cores with the
nodes. The goal: 400,000 4 KiB FUA writes a second and 4 GB/s from 64 initiators, and within a fifth of that from 256.

All figures are from one 32-core machine that was busy with other work, with the initiators on the same cores, in runs
of 2 s. None is from a quiet machine. Under the heaviest outside load, 64 initiators made only 345,000 to 360,000 4 KiB writes a second.

## Beside tgt

`scripts/disk-bench 2`: random FUA writes over 2 GiB of tmpfs, four in flight for each initiator. tgt 1.0.85 has its default
store, and is shown with the better of its default and 1 MiB bursts.

| | Allmend | heartbeat p99 | tgt |
|---|---|---|---|
| 4 KiB, one at a time, median | 18 µs | 0.1 ms | 143 µs |
| 4 KiB, 64 initiators | 839,000/s | 1.6 ms | 24,800/s |
| 4 KiB, 256 initiators | 990,000/s | 9.7 ms | 20,000/s |
| 1 MiB, 64 initiators | 13.5 GB/s | 37 ms | 1.2 GB/s |
| 1 MiB, 256 initiators | 15.6 GB/s | 111 ms | 1.1 GB/s |

A 4 KiB write costs the target about 5.6 µs of CPU at that depth, and 10 µs with one in flight. In a profile of the latter, four
fifths is the kernel's. With 1,100 initiators it made 317,000 writes a second in 76 MB of memory.

## A thread for each connection

A pool of event loops would save context switches, but one `pwrite` that waits for ext4 would hold up every heartbeat on its
loop, and handing I/O to other threads adds two wake-ups to each command. We did not build either. With a thread each,
a command is four system calls and no handoff; only syncs go to another thread, so that they can be shared. The price: one
initiator's reads that miss the host's page cache are served one at a time. Large writes have since been
[handed to other threads](threads-for-bytes.md#what-each-part-gains).

## Stripes

One sparse file cannot hold 200 TB on ext4, so there had to be several. Files of consecutive terabytes would put all the busy
blocks in one, and the kernel admits one writer to a file at a time. So 1 MiB chunks are dealt round. With 64 initiators:

| files | tmpfs, 4 KiB | tmpfs, 1 MiB | ext4, 4 KiB | ext4, 1 MiB | its heartbeat p99 |
|---|---|---|---|---|---|
| 1 | 178,000/s | 1.5 GB/s | 20,900/s | 1.9 GB/s | 123 ms |
| 13 | 352,000/s | 3.1 GB/s | 37,300/s | 2.5 GB/s | 53 ms |
| 251 | 346,000/s | 9.1 GB/s | 32,600/s | 2.7 GB/s | 52 ms |

Memory gets 251. A real disk gets 13, since each file there has a thread that syncs it, and more bought nothing.

## Heartbeats beside bulk data

A second session would give heartbeats their own socket, but it needs its own registration, and then there are two things to
fence. Within one session a command cannot pass bytes that were already sent, so the initiator sends little ahead
(`crates/iscsi/src/queue.rs`). With only the target's queue depth as a limit, an urgent write behind 256 MiB waited 132 ms
on a simulated 8 Gbit/s link; with the window, none waits 30 ms. Small commands, bulk reads and bulk writes have a window
each, so that a replay reading a slow range does not stop the same node's commits. The table above shows the limit of this: when
512 threads compete for the cores, a heartbeat can still take over 100 ms.
