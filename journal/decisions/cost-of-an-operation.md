# What an operation costs, and what took some of that away

**The problem.** `farm` on 64 nodes and 32 cores made 37,000 operations a second. The aim of 120,000 leaves 266 µs of CPU for each: the nodes, the kernel,
the stand-in disk and the driver together. Trusted names cut the number of requests. This is about all the rest. **The aim was missed:**
with every change below, `farm` makes 69,000 to 79,000 and `private` 140,000 ([the runs](../checks/speeds-with-caches.md)). Before the two largest, `farm` made 57,000 to 65,000 on another host.

`scripts/profile` makes the figures. *Quiet* ones are from idle virtual machines of 32 cores with Linux 6.18, which differ among themselves by perhaps a third.
*Busy* ones are from four cores of a machine with a load of 30 to 80 and Linux 7.3, where only counts repeat. To compare builds there, they ran side by side, and the figure is
the nodes' time in their own code over the time in the kernel and the driver. It repeats within about a tenth.

## The roofline

A FUSE daemon that does nothing, on 64 mounts, takes 20 µs of CPU for a request (quiet). A message or a disk command is a wake-up too, and at least 20 µs in the kernel.

| | Requests | Messages | Disk commands | Floor | Measured |
|---|--:|--:|--:|--:|--:|
| `farm`, quiet, with trusted names | 5.2 | 3.4 | 0.46 | 180 µs, and 30 for bytes and the driver | 495 µs |
| `private`, quiet, with their prototype | 5.2 | 0 | 0.85 | 120 µs | 260 µs |

So 120,000 needs fewer events as well as cheaper ones. The 106 µs that 300,000 would leave to `private` are under its floor on Linux 6.18.
There each change makes the kernel drop the directory's mode and ACL, which costs 2.3 more requests for an operation than on 7.3.

## Where the 495 µs went

| | µs | |
|---|--:|---|
| The nodes' own code | 155 | No function has over a twentieth. It grows with the nodes that share a core, and shrinks with huge pages, so it seems to wait for caches. There were no hardware counters to confirm that. |
| Their messages and disk commands, in the kernel | 74 | A send takes 14 µs, a receive 5. |
| Their replies | 55 | Mostly the waking of the caller. |
| The rest of their time in the kernel | 54 | `epoll`, switching, reading requests. |
| Their helper threads | 60 | Looks at callers, for the checks of hot directories: about 0.3, by the mix. |
| The driver, with its system calls | 68 | |
| The disk, and idle | 29 | |

At 40,000 a second that build had a p99 of 16 ms, and of 21 for mutations, with 27 cores busy. The aims are 2 and 5 ms.

With all of the changes below, 8 nodes on four busy cores take 199 µs for an operation of a `farm` of a tenth the size, and 4 nodes take 102 for one of `private`.
Those have warmer caches and a third of the messages, so they do not show the aims to be met.

## Kept

| Change | By itself |
|---|---|
| **An inode comes with its lock though its creator has long been idle.** A creator downgrades in silence after 2 s, so the keepers never got a value, and every reader on every node went to the disk. Nor did it get the [trail](trails.md). The creator now answers its first recall with both, in a field that all releases understand. | 12 nodes, cold: 1.06 disk reads for an operation became 0.48, and 5.65 messages 5.14. |
| **A node registers as present in a directory only when its lock goes.** Registering was 0.28 of all 0.80 requests for locks (quiet). | 12 nodes, cold: 4.20 messages became 2.91. Negative dentries came in between, but save no lock. |
| **A check of a hot directory is told by its system call.** The stack was read twice for each, and the kernel looks up a symbol for every frame. Now it is read once, and only for a `stat`, or for a change by root or from a user namespace. | The helpers' 39 µs became 19 to 25 (busy). |
| **The heap is in huge pages,** by mimalloc. | 1.19 became 0.94 (1.06, 0.95, 0.82), with its version 2 preloaded. The C library with huge pages gave 1.01, but only the environment can tell it. |
| **A scratch file is freed once its kernel has forgotten it,** if no other node has asked for it. Its second of grace had always outlasted a checkpoint, so its inode went home, and then needed a tombstone. | `private`: 0.84 disk writes became 0.53 (busy) and 0.62 (quiet). |
| **A remover is prefetched for though it sends no lookups.** With trusted names, an `rm -r` after a `du` waited for each lock. | 10,000 files: 2.6 s became 1.5 (busy, one run). |
| A caller's name and system call are read through descriptors that are kept. | About 1 µs of 130 in `private`. |
| Each kind of request has a box of its own size, where a `READ` had one of 15 KB. A wait for a stop or a view takes no lock. | Below the noise. |

**Why the system call is enough.** Only a `stat` shows a directory's times, and an overlay that copies one up. An overlay asks in the name of whoever mounted it, which is root unless that was in a user namespace.
What is left is an overlay that an ordinary user has mounted with `CAP_SYS_ADMIN`, or that a process enters from outside its user namespace, over a directory that other nodes are changing.
It may copy old times. Linux leaves an overlay over changing directories undefined.

**What mimalloc costs.** It rounds a block with its two counts, 4,112 bytes, up to 5,120. A node with a full cache went from 529 MiB to 675, and to 609 once the block had an allocation of its own.
A fault of a huge page may wait for the kernel to compact memory. `MIMALLOC_ALLOW_THP=0` turns them off.

**A mistake in late presence.** At first a node that had registered at a recall also looked whether the directory had moved, as one does that registers late. That fetched the lock straight back, and hung
`a_path_leads_through_two_moved_directories_…`, which needs a node that has not heard. One that was registered before its lock went has missed nothing, and now does not look.

## Not kept

| | Gain | Why not |
|---|---|---|
| Profile-guided optimisation | 1.19 became 0.91, which is about a tenth of all time. Frame pointers in the baseline are a little of that. | A stored profile stops matching, silently, when a dependency or a feature changes. To make one at each build takes root and two builds. |
| `lto = "fat"` with one codegen unit | Quiet, once: 64,800 against 56,900 and 58,900 with frame pointers. Busy: 0.79 became 0.78, 0.60 and 0.62. | A build takes six minutes and not one and a half. It may be worth it for packages. |
| `opt-level = "s"` on top of that, for the caches' sake | 0.78 became 0.76. | No gain. |
| `SCHED_BATCH` for everything | Quiet, once: 70,500 against 64,800. | Such a node never preempts a render. The gain is that of a crowded machine. |
| mimalloc without huge pages | 0.98 against 0.98. | As [before](wake-ups.md). |
| Putting off TCP's acknowledgements (`TCP_QUICKACK` before each read) | 19% of the segments were bare acknowledgements with it and without. | |

To build with a profile: build with `RUSTFLAGS=-Cprofile-generate=DIR`, run `allmend measure` on `farm` and `private`, merge with `llvm-profdata merge --sparse`, and build with `-Cprofile-use=FILE`.

Lost on paper:

- **Reading `/proc/PID/syscall` on the node's own thread** would save the hop, about 10 µs for an operation. But that read waits until its thread is off the run queue (`wait_task_inactive`), so a starved job could hold up the lease.
- **A grant in two hops** would save a third of the messages. Two deaths at once would then hold up writes to files that neither had touched.
- **UDP** would save about 5 µs a message, 3% in all.

## Wrong guesses

- That a few functions would account for the nodes' time. Only the looks at callers did.
- That the allocator's own code mattered. Its pages did.
- That nodes slow down once their caches are full. One that made 300,000 files was no slower at the end (busy). On a fresh virtual machine the first touch of memory is dear, though: faults were 41 µs in its first run, and under 20 later.

## What is left, largest first

1. Each check of a hot directory is still a `GETATTR`, a `GETXATTR` and a hop between threads.
2. On Linux 6.18, the same two requests after each change of a node's own directory.
3. A grant is four messages, and a cold asset takes three grants in a row.
4. The layout of the code, as above.
