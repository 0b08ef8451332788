# Streams are written behind, and copies stay in the node

**Problem.** A writer filled 4 MiB, and then waited while the disk took them. So the caller, the node and the disk took turns, and each byte was
copied four times on the node's thread. One stream made 420 to 760 MiB/s, where a raw session overwrites 2,400.

| Option | Verdict |
|---|---|
| Seal the buffer, write it back in the background, and start another on top | No stall at all. But reads, reservations and the merging of partial blocks would each need to see several layers. Not built. |
| **Early writes that decide nothing.** The bytes stay in the buffer. New blocks are claimed and not mapped. The write-back waits for them, and sends again what failed. | Chosen. Crashes, losses and reads stay as they were. It drains once in 32 MiB, which costs about 1 ms in 16. |

The prototype sent only new blocks early. Preallocated ones are as harmless, since they stay unwritten. Overwrites needed one more rule: **the sweep frees
a deleted file without a write-back,** so an overwrite still in flight could have landed in the blocks' next file. The sweep now waits.
The simulator catches `early-write-trusted` at seed 235. Most of its seeds use strides of a few blocks, and 3,000 made 24,636 early writes, of which 534 failed.

A stream claims the rest of its 4 MiB ahead. Otherwise streams side by side would alternate in pieces of 1 MiB.

## On a thin disk

An early write takes along the promise for its new blocks, and drops that once they have landed, or they would count twice. It does not use the
reserve. If it is refused, it withdraws what it sent, and the write-back tries again with the promise.

**Wrong guess: that this could wait for the next write-back.** The test of a recovery behind refused writes failed in its set-up: after the fill, the disk had room again.
The likely cause is accepted data that was still buffered when its writer was refused, and that later took room from the reserve. A stream that is
refused now writes back first, and the test passes unchanged.

With journals of 4 MiB, a reserve cannot cover a write of 1 MiB, so that goes to the disk at once, as before. Three new tests failed on that before they got larger journals.

## What each part gains

One binary with each part turned off, on four cores of a machine with a load of 90. Medians of three runs for 1 MiB, and means of two for 64 KiB.

| | Neither | A large request's memory is the buffer | And early writes |
|---|--:|--:|--:|
| 1 MiB writes, MiB/s | 525 | 677 | 1,202 |
| The same at 0.5 ms | 457 | 575 | 614 |
| The node's thread at 0.5 ms, µs a MiB | 588 | 440 | 419 |
| 64 KiB writes, which are always copied | 428 | 380 | 633 |
| The same at 0.5 ms | 387 | 414 | 532 |

On 32 idle cores, before (`2f872a54`) and after, one run each, in MiB/s. These include the threads that move bytes.

| | Before | After | Before, 0.5 ms | After, 0.5 ms |
|---|--:|--:|--:|--:|
| 4 KiB writes | 111 | 68 | 112 | 94 |
| 64 KiB | 379 | 370 | 363 | 475 |
| 1 MiB | 422 | 1,330 | 757 | 1,246 |
| 8 threads | 317 | 1,553 | 689 | 1,885 |
| Into a preallocated file | 650 | 1,900 | 680 | 1,400 |
| Over a written one | 740 | 2,200 | 950 | 1,500 |
| `cp` of 1 GiB, twice | 323, 470 | 1,617, 1,777 | 280, 435 | 1,376, 1,404 |

**Writes of 4 KiB were slower in both runs, and why is not known.** On a busy machine they were faster, 154 against 123. A profile there has half of the
time in waking and being woken, and 3% in copying. With everything on one core the later build made 183 MiB/s against 203, and one binary made 157 with early
writes and 163 without, which is within the noise.

## `copy_file_range`

The kernel used to make a copy by `splice`: fills of the source's pages, and then writes. Now the cache's runs become the target's buffer, with no copy
between the two disk commands. The figures above are for both that and the early writes.

The hard part is the reply. `__fuse_copy_file_range` then discards the target's pages, dirty or not, and all of them if it is told of no bytes at offset zero.
Linux 5.14 does not raise the size. So the node declines whenever the target could be mapped for writing, never answers zero, and raises the size itself ([now only on old kernels](fresh-files.md#what-each-further-change-gains)).
A writable descriptor that is opened during the copy makes the node decline at the end, and the kernel copies again. One that is opened later waits for the copier as for a punch.

Treating the range as a punched hole would have been wrong: fills of it would wait for a thread that may be asleep on their very page. The kernel's model does
not have this call, so only tests on real mounts cover it.
