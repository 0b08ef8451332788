# The pages of a dead node

## The problem

A load from a mapping asks nobody. So a node's pages must be gone before another node changes their file, and the only proof of that was that a recovery takes 0.7 s and a drop is quick.
It is not quick for a renderer. With 4 GiB mapped on a node that was killed, or 55,000 files on one that was cut off, loads saw old bytes after another node's `fsync` had returned.

The watchdog also gave up in five ways that looked like success: after 0.2 s without a new file, after 256 children, when a fork or a shared mapping failed, and when a child was killed.
A node that was merely cut off kept its watchdog from acting at all, and dropped the pages itself, with a thread for each file.

## What a drop takes

Seconds from the signal, on four cores of a machine with a load of 60, one run each. *Before* is a release build of `4eb8f01`, and *now* a development build.
"Mapped" is when a write to a mapped file returned on another node, and "other" the same for a file that the victim had just written.

| | before: pages gone | mapped | now: pages gone | mapped | other |
|---|--:|--:|--:|--:|--:|
| 4 MiB, killed | 0.01 | 0.63 | 0.02 | 0.67 | 0.68 |
| 4 GiB, killed | 1.52 | **0.65** | 1.12 | 1.16 | 0.64 |
| 1 GiB touched by 16 processes, killed | 1.05 | **0.68** | 0.83 | 0.86 | 0.61 |
| 55,000 files, killed | 0.55 | 0.63 | 0.28 | 0.66 | 0.65 |
| 4 GiB, paused | 1.33 | 2.96 | 2.48 | 3.12 | 3.08 |

On a quiet machine 4 GiB took 0.79 s. The paused node's drop is probably slower now because a sweeper that is only busy no longer has its file combed by up to a thousand processes.

## The design

The node states a time in its heartbeat, and pins each file in the lock table. The view lists it as *lingering* until its watchdog says that the pages are gone, or that time is over.
[docs/recovery.md](../../crates/fuse/README.md#what-a-silent-nodes-kernel-still-shows) has the steps. Each part was chosen over these, none of which was built:

| In place of | Why not |
|---|---|
| The list in the view: make the recovery wait | Every lock of the dead node would wait too, for up to 20 s. |
| The list in the view: a state of the slot's entry | A node that restarts takes its slot again within seconds, and the entry with it. |
| Pins of their own: the dead node's shared locks | It holds those for all that it has read or written. After a loss of power, a shared log would stop for 20 s. |
| Pins of their own: a Bloom filter in the heartbeat | There is room for about 1,000 bits. With 55,000 files all are set, and every write on the farm waits. |
| The watchdog's token: a refused connection | A firewall refuses too, and so does a machine whose watchdog has children still at work. |
| The cap by dropping: refuse the fill | That is `SIGBUS`. |

The question to the keeper is asked under an exclusive grant. A first keeper that has missed the view which replaced it could otherwise answer from a table that lacks the pin.

## Wrong guesses

- *The time depends on the bytes.* It depends on the entries in page tables, which the node cannot see. At first it stated just what it reckoned, 1 s for each GiB, as five times the measured rate. Sixteen processes used all
  of that. It now states four times as much, as far as 18 s go. Between 4.5 and 18 GiB the slack therefore shrinks. That matters only when the watchdog [cannot be heard](../bugs/many-mappers-outlast-a-dead-nodes-lease.md).
- *Only a fill exposes pages.* The kernel keeps those of a closed file, and an `open` exposes them again without one.
- *Before Linux 6.9 only the connection's end frees a sweeper that waits for a request which the node had read.* But after that end no size can be raised. Requests are numbered in order, so the watchdog fails them by number.

## Cost

Nothing for a node with less than 50 MiB or 500 files of pages, but for one look at the view in each write. Beyond that, each file's first fill costs a lock request of four messages.
To open and map 55,000 cold files of one page took 49 s where it had taken 18 s. How much of that is the slower build's was not measured. Filling 4 GiB took 3.8 s in both.

## What is left

- The time is an assumption. A machine that is frozen with its watchdog, or whose watchdog has been killed, keeps its pages for longer.
- A paused node's dirty pages, and those that are being read, stay. Its watchdog then never says that the pages are gone, and the others go on after the stated time.
- A job that keeps more than 18 GiB in use reads them again and again.

## Why only a power switch can end it

This is for a machine that is frozen whole, or whose watchdog is stopped or killed along with its node. [The terms](what-counts-as-outside.md) are those of the other proofs.

1. A load through an entry that is in the page table runs no code of the kernel's. If the page is cached and has no entry, `filemap_map_pages` or `filemap_fault` makes one. Neither sends a request, heeds a timeout or asks fanotify.
   FUSE has both in `fuse_file_vm_ops`, and a direct descriptor's private mapping has them from `generic_file_mmap`. That is so in Linux 6.1 and 7.3.
2. So the entries and the pages must have been taken away, as by `invalidate_inode_pages2_range`. Only code that runs on that machine can do that.
3. None runs there during the freeze. When it wakes, a job's thread goes on at its next instruction, on its own processor, while the watchdog has yet to get its timer's interrupt. No priority puts a process on every processor first.
4. The other nodes cannot tell a frozen machine from one without power, which never comes back. So they change the file in the end, and the load shows old bytes.

| Lever | Why not |
|---|---|
| Others wait until the watchdog speaks | Without end, after each loss of power: term 2. |
| Others fail their changes to such a file | For ever, for the same reason, and for every file of which the machine may have had a page. |
| Refuse mappings | A private mapping cannot be refused: `fuse_file_mmap` asks nobody. To fail every fill ends every program and library on the volume: term 1. |
| [Freeze the jobs](freezing-the-jobs.md), or a kernel that drops pages at a deadline | Either acts only after the machine has woken, and so races the load. |
| The machine's hardware watchdog | It is a power switch, for the whole machine. A virtual machine's stands still with it. |

What ends it is to cut the machine's power, or destroy the virtual machine, before its node is recovered.

NFS maps cached pages by `filemap_map_pages` too, and checks them at `open` and `mmap`, so they can be old at any time. CephFS asks for its capability in each fault (`ceph_filemap_fault`), but a page that is mapped takes no fault.

## Test

`tests/coherence/silent_kernel.rs`, `crates/fs/tests/fs/lingering_pages.rs`, `crates/cluster/tests/simulated/terms.rs`, and `-DTERMS` in `tools/models/leases.pml`.

## Without `stated-leases`

No fix is possible there. A node of `4eb8f01` may join at any moment, and gives a dead node's locks away after half a second, whatever that has stated. Nothing drops gigabytes of mapped pages so soon.
To enable the feature unasked would break the promise that a node can go back to that release until the operator does.
