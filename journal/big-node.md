# Moving the bytes off the main thread

**The problem.** A render node has 64 cores and runs dozens of tasks that read textures and write frames of 5 to 100 MB. One thread served them all, over one connection. On 32 quiet cores
`ab92d23` read 1.3 GiB/s and wrote 0.66, and a failed lookup beside eight writers took 10.7 ms. In a profile that thread spent two fifths of its time in the kernel's copy of replies when reading,
a fifth on copies of its own when writing, and 5% on digests.

## The rule

**Other threads move bytes and decide nothing.** What they get is immutable, or is theirs alone. So each is only a longer piece of a wire that could already delay things: the socket's buffer on one side,
and on the other the time until a caller next runs. Heartbeats stay on the main thread, and stop when it hangs.

## Data connections

A *data connection* is one more path (see [multipath](multipath.md)) to the portal group of an active path, its *parent*, with an ISID of its own. The iSCSI state machine stays on the main thread;
a thread owns the socket and computes the digests. Parts of files of more than 128 KiB go there, so commits and heartbeats have the parent to themselves. They are opened under load and closed when it ends.

**The fence.** There is no new rule. A data connection is admitted by the candidate key like any path, and then has the node's one key, so one PREEMPT AND ABORT ends it with the rest.

1. What its thread has not sent yet is *in flight*, like bytes in a socket. If the connection ends, those writes are in doubt until a new login under its ISID or a drain. Neither relies on the thread having stopped.
2. It never drains others, so it needs no draining key. A drain hangs it up and preempts it with the other paths.
3. It is retired only with nothing queued, in flight or in doubt, by changing its key to 0. If that is not answered, it stays a path that may be registered.
4. It carries data only while its parent is active. So a flush on the parent still notices a controller that served a read and then died.
5. LIO checks a write by the initiator's name, so there a candidate's registration would let the same node's other sessions write. Each data connection therefore has a name of its own. If the name was
   given and the disk is LIO, none is opened.
6. Nothing is sent after a pause of 2 s, since the reservation may have gone meanwhile. The main thread keeps moving a deadline, and the thread looks at it before each send.
7. Registrations are scarce, and a node that gets none cannot mount. So data connections leave a quarter of the table free, and go back when it is not. The first design forgot this, and a reviewer did not.

## Replies

A failed lookup took the main thread 12 µs, of which 2.4 were ours and 7 went on waking the caller. A reply to a caller that sleeps in `request_wait_answer` takes effect when that caller next runs,
which may be any time later. So writing it later, from another thread, looks the same to everybody, with four exceptions. They are stated on the adapter's `Kernel` trait, and the simulator delays replies as that allows.

1. **Timeouts** count from the write. Each thread takes the delay off them, and has a timer signal of its own.
2. **A notification, or a look at whether a caller has run,** first waits until the earlier replies are written.
3. **A background request** is ended inside the write: a short read-ahead lowers `i_size` there, and a write-back ends. Those replies stay on the main thread. The plan kept all read-ahead there,
   which would have capped reading near 3 GiB/s. But a whole one only unlocks its pages, and whatever could be undone by it waits for those locks.
4. **A pause** of the node holds up queued replies, where callers used to act on theirs meanwhile. The plan missed that. So a receipt does not time out within a second of a stalled reply.

A recall that needs no notification does not wait for a direct read's reply: its bytes were taken under the lock, cannot change, and belong to a call that has not returned.
Small replies have a queue of their own, so that none waits behind a large copy.

## Requests

The kernel copies a WRITE's data inside `read`, and nobody can tell beforehand what the next request is. So for a *spell* of 100 ms other threads read, and the main thread does not.
`splice` saves nothing here, since `fuse_copy_page` always copies a caller's pages. FUSE over io_uring was switched off on every machine that we had, and is not used.

The adapter relies on the kernel's order: a RELEASE comes before the calls that follow the `close`, and an INTERRUPT after its request. So requests are handed over in the order of their numbers, and one is held back
until it is the very next, or every `read` that began before its own ended has ended too. Where the adapter waits for the kernel's backlog, it used to yield 50 times. Now it waits for exactly those reads.

**When threads are used.** A request of 256 KiB starts or renews a spell, unless its caller is alone, and adds a reader if all are busy. So do 128 small requests with no pause between them, if two processors are idle; finding eight waiting renews it.
Small replies go to other threads only during a spell, and large ones always. Each kind has up to a quarter of the cores, and at most eight. So one caller, a node with fewer than four cores, and small calls on a
machine whose cores are all busy are served as before, without the two further wake-ups.

## Write-behind

A large write's buffer becomes the file's buffer, with no copy. Once a stream has moved on from a run of new blocks, the run gets its place and its write starts, while the call returns.

1. It is the first half of a write-back, begun early. Nothing is mapped until the write-back, which waits for every such write and then commits as before. A crash leaves new blocks free.
   The plan was to send only new blocks early. But an overwrite could always land before its commit, so one rule serves for all, and preallocated files gain too.
2. A recall writes the buffer back, and so waits for them. Until then a read waits for the write and goes to the disk, so no byte is kept once it has landed.
3. The sweep waits for them before it frees a deleted file's blocks.
4. A write that touches a run that was sent has the buffer written back first, so two writes to one block are never in flight together.
5. Blocks count against the node's bound until they are on the disk. From half of it on, each stream waits for its own.
6. Runs are cut at whole megabytes of the file. At first they were cut wherever a request ended, and since an unaligned `write` of 1 MiB comes as two requests, reads then spanned extents: the main thread spent 0.4 cores joining them.

## Read-ahead

The kernel reads ahead only through the page cache, and a file that another node has just written is opened direct. So a handle that reads in order gets up to 8 MiB ahead. Those reads hold no lock, and no recall waits for them.
Their bytes are used only by a caller that has the lock, and only if the inode has stayed cached and has not been locked exclusively since.

## What it moves

`scripts/big-node` on 32 quiet cores, `ab92d23` and `830e9be` in turn, three runs of 3 s each, in MiB/s. No lease lapsed. In other runs the bare disk gave 16 initiators 8,800 to 9,000 written and 13,900 to 15,000 read.

| | Aim | `ab92d23` | `830e9be` | |
|---|--:|--:|--:|---|
| 64 readers | 5,120 | 326, 2,456, 2,376 | 7,125, 7,198, 6,944 | met |
| 64 writers | 4,096 | 1,170, 1,126, 1,106 | **3,754**, 6,144, 6,341 | met in two of three |
| One reader | 1,536 | 1,605, 1,559, 1,604 | 1,646, 1,562, 1,639 | met, and no faster |
| One writer | 1,536 | 854, 723, 894 | 1,264, 1,230, 1,215 | **missed** |

- The first run of writers was slow on each of three fresh machines. In one that was profiled, the stand-in's threads were 85% busy, mostly filling pages that the machine had never touched.
- **One writer** waits for each request in turn: its own filling of the buffer, the kernel's copy, and a wake-up each way, twice for each unaligned megabyte. Then its `close` waits 2.7 ms for the last run. With reader threads it made
  850 to 1,000 (`58010a7`) and no thread was 40% busy, so a caller that is alone is now served on the event loop. Only a write-back cache in the kernel would take those round trips away, and coherence forbids that.
- Sixteen data connections were no better than eight (5,326 and 5,782 written, against 5,889).

**One stream between machines** of four cores, with a round trip of 2 to 4 ms: `dd` of 512 MiB, synced, and read on another machine, with two data connections. Three runs on each of two groups of machines, in MB/s.
MooseFS kept one copy and did not sync it. These links vary much from minute to minute.

| | `ab92d23` | Now | MooseFS |
|---|--:|--:|--:|
| Writing | 99 (81 to 108) | 215 (161 to 279) | 196 (177 to 258) |
| Reading | 106 (94 to 120) | 302 (136 to 373) | 137 (109 to 149) |

So writing is level, and slower in three pairs of six. **A wrong guess:** data connections first had the paths' window, which aims at 15 ms for the sake of heartbeats. On these links that meant one command at a time, and 109 to 152 MB/s beside MooseFS's 195 to 215.
They now keep at least 4 MiB in flight. A third group of machines did not finish that first round in time, and was left out of the second.

**`farm` with large frames misses its aim** of twice the plain p99. On 64 nodes at 40,000 operations a second, warmed for 6 s and timed for 6, mutations had a p99 of 7.6, 8.3 and 8.3 ms, and with one frame in a hundred at 32 MiB of 19.7, 18.4 and 18.4.
The cause was not isolated. The nodes, the driver and the disk share 32 cores, on which the large frames add 300 MiB/s. In an earlier run renames had the longest tail, as they would if replacing a frame waited for its readers.
Room for every node's data connections changed little there (26 and 23 ms). `ab92d23` was not run on this case.

**Memory.** 64 writers of 40 MiB each, for at most 6 s, on a disk that takes 100 ms for each command on data:

| | Peak | Written | 13 s later |
|---|--:|--:|--:|
| `ab92d23` | 350, 362, 353 MiB | 556 to 574 MiB | |
| Now | 135, 153, 128 MiB | 2,410 to 2,560 MiB | 21 to 23 MiB, and one thread |

That is the whole process: the buffers, and the request that each waiting writer has sent.

**The fence.** A real node was stopped with a write held on each of its five connections, fenced and resumed. No byte of the disk changed in 1,000 rounds of 1,000, nor in six more in which some connection had no write cut short. That was before the window was widened.
In half of them the fencer could not end the node's sessions. The simulator has the same on 1,000 seeds. Data connections have not been tried against LIO, and `models/paths.pml` does not have their retirement.

Five rules were taken out, to see whether the tests would notice: the fence itself, a candidate's look at the keys, the deadline for sending, the sweep's wait, and the check that nobody has written where a handle had read ahead.
The last two went unnoticed, and now have tests that fail without them.

## What it answers

The `node` workload on 32 cores of a busy host, `ab92d23` and `ff3bd14` in turn, three runs of 4 s each. No lease lapsed.

| | Aim | `ab92d23` | `ff3bd14` | |
|---|--:|--:|--:|---|
| Failed lookups, thousands a second | 120 | 82, 72, 68 | 286, 153, 337 | met |
| Publishes a second | 8,000 | 2,998, 2,947, 3,481 | 4,412, 4,687, 4,993 | **missed** |
| In the mix: a failed lookup's p99, ms | 2 | 43, 42, 38 | 4.9, 4.1, 2.8 | **missed** |
| In the mix: a small file's `close`, p99, ms | 10 | 58, 42, 42 | 7.7, 7.0, 5.4 | met |
| In the mix: MiB/s written and read | | 1,280, 1,500, 1,650 | 3,700, 3,880, 4,180 | |
| `farm` on 64 nodes flat out, cold, thousands a second | no slower | 71, 81, 86 | 62, 73, 81 | **missed** |
| The worst of 256 idle nodes, MiB | 30 | 13, 14, 13 | 16, 20, 16 | met |
| The same, % of a core | 1 | 0.78, 0.79, 0.88 | 0.82, 0.83, 0.83 | met |

**A publish** is eight requests, about four transactions and two blocks written home, and takes the main thread some 210 µs. The profile is flat: over half is our own code, in which only the seal passes 3%;
allocation is 12%, and the socket to the disk 10%.

**A lookup in the mix** waits for the main thread, which 64 callers keep about 80% busy. It also waits for any large copy that began before its own, since requests keep their order. How the tail divides between the two was not measured.

**`farm` is 6 to 12% slower** in each pair, and the cause was not isolated. These two commits differ in much else, such as [shorter terms](short-terms.md), and the disk took 2.5 cores where it had taken 1.8 to 2.0.
By their rule, no threads start for small requests on a machine that busy. That was not checked in these runs.

| Tried, one to three runs each | Without | With | |
|---|--:|--:|---|
| Lookups and closes pass other callers' requests, four to one: a lookup's p99 in the mix, ms | 6.8, 10.5 | 3.4, 5.1 | Kept. The mix writes a fifth less. Two to one gave 4.9, and eight 3.3. |
| The same: a `close`'s p99, ms | 8.0, 12.4 | 5.8, 8.3 | |
| The [checksum of first contents](one-write-close.md) only up to 80 MB/s: publishes | 3,500 | 4,050 to 5,020 | Kept. It was a tenth of the main thread. The runs were on different machines, and differ in more. |
| mimalloc: publishes | 4,073, 4,051 | 4,396, 5,045 | Not kept. `farm` gained no more than it drifted, and each busy node took 15 MiB more. |
| Writes of 64 KiB on data connections, with mimalloc: publishes | 4,396, 5,045 | 4,163, 4,705 | Not kept. |

**Metadata stays on one thread.** Lookups do not need another. Publishes would, but each changes the slot list, the journal and the cache of locks, so no simple part of them can be moved.

**Left open.** Of 128,000 simulated seeds with late replies, three failed, none because of the delay. Two led to mends. In the third, a node was killed after a directory's owner had committed its `unlink`. For the 20 ms
that its attributes had left, `fstat` on that dead mount still showed one link, though another node had used the name again. Attributes are expired after such an update, and not before it.
