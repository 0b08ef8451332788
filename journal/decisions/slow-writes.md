# Where writes stay slow

**Problem.** Writes of 4 KiB were 20 to 40% slower than on `4eb8f01`, and eight writers of 1 MiB made 0.64 times MooseFS's 2,582 MiB/s. **Neither is solved.** This says what has been ruled out.

Figures are medians of three alternating runs, in MiB/s, on 32 idle cores with the disk in memory. The switches and the script are in the commit
"Try two pumps, fewer wake-ups, lent pages and wider windows, each by a switch".

## Small writes

[The last guess](../checks/changed-tests-with-caches.md#why-writes-of-4-kib-look-slower) was fresh memory: a stream kept 32 MiB until its write-back. It now lets go of each MiB that has landed.

| 4 KiB | On a fresh mount | Again |
|---|--:|--:|
| `4eb8f01` | 112 | 108 |
| A stream keeps 32 MiB | 94 | 88 |
| It keeps 5 MiB | 88 | 86 |

**The guess was wrong:** the second pass is no faster, and neither is the smaller buffer. That stays for the memory that it saves, and gains no speed, with one writer or eight.

The gap is 9 µs a call. Both releases make one `read` and one `writev` for each. On a busy machine their own code takes 7.2 and 8.1 µs a call under `perf` (the latter is `2f6aee4f`), which is a tenth of it.
The rest shows only on idle cores, so it may lie in how the caller is woken. It needs a profile taken there. A build without LTO shows 16 µs, and misled us a second time.

## Eight writers

| By `perf`, on a busy machine | µs a MiB |
|---|--:|
| The pump, one thread | 340 to 380 |
| The stand-in disk's receiver, one thread | 350 to 390 |
| The event loop | 260 to 270 |

So one connection ends at about 2,700 MiB/s, which is MooseFS's rate and not twice that.

| | On a fresh mount | Again |
|---|--:|--:|
| As it is | 1,833 | 2,026 |
| A second thread digests while the first sends | 1,836 | 1,929 |
| And receivers are woken for 384 KiB at a time | 1,895 | 2,035 |

Two more were tried only on a busy machine. A window of 24 MiB with a lead of 8 changed nothing. Lending the pages to the socket by `vmsplice` raised the pump's cost to 500 µs,
and the disk once rejected a PDU, probably because a buffer was reused while the socket still had it.

None was kept. What is left is [further sessions that write](threads-for-bytes.md#no-further-session-writes), with the fence proved again.

## Small cold reads

They make 99 MiB/s, and a FUSE daemon that does nothing makes 130 to 150. Only [the page cache](no-page-cache-for-reads.md) could reach the aim of 1 GiB/s, so nothing was tried.
