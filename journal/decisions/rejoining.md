# A mount that outlives its node

The rules came first, from a model, which `tools/models/check-rejoining` checks. [The build](#the-build) follows them. [The manual](../../docs/rejoining.md) says what a user sees.

## The problem

A fence ends every job on its node, so the others wait 3 s before they fence, and a cut of 2 s can still kill a render. If a fence were cheap it could come after 400 ms.
A [prototype](layout.md#the-prototypes) rejoined within one process, and 198 fenced nodes came back with nothing lost. But a fenced process must never write again, and that prototype knew nothing of what the kernel keeps.

## The design

The fenced process exits. A supervisor, which never touches the disk, keeps the kernel's connection and a table in shared memory, and starts a successor. That joins as after a reboot.

| Rule | What spin finds without it |
|---|---|
| A job is entered in the table before the reply to its change, and taken out by the commit. | The process dies between reply and entry, and the job goes on without its change. |
| So is a job that reads a change which is not durable. | It goes on from a neighbour's change that never happened. |
| The successor reads the table only once the old process has exited. | A paused process wakes, and answers one more call. |
| A change that the old process had begun fails. One that it had not is sent again. | It is made twice. |
| A job whose advisory lock was not kept for it is barred. | Two nodes' jobs have the lock. |
| A job that had a file mapped is barred, unless the watchdog has recorded that all pages went before the lease ended. | It has loaded stale bytes, which no request ever showed. |
| An inode that a barred job has mapped is poisoned for good: no fill and no write-back. | An old dirty page, or a barred job's store, is written over a newer file. |
| The successor has the kernel doubt every name before it answers anything. | Its first answer opens a gate with a stale name behind it. |
| An upgrade syncs, drops all pages and only then marks the table as orderly. | Jobs are spared that have lost a change or seen an old page. |
| Keepers withhold an upgraded node's advisory locks for its successor. | An upgrade fails a job. |

For the timers, with a tick of 50 ms, a lease of 5 ticks and a patience of 4:

| Rule | What spin finds without it |
|---|---|
| Locks go to others when the lease has been counted out, and not at the fence. | With a patience below the lease, a gate is still open. |
| A heartbeat states what is left of the longest lease so far. | A node that has just changed from 500 to 250 ms is counted out too soon. |
| A watcher goes by the patience that the node has stated. | A node that cannot rejoin is fenced early. |
| A watcher counts from zero after a stall of the disk. | Several short stalls add up, and a node that never stopped is fenced. |

The right-hand columns say what each switch was written to provoke. The check requires that an assertion fails; the trails were not read one by one.

## What follows for the build

- **The watchdog's record decides how many renders survive.** Every renderer maps something. Without that record, each would be barred at each fence.
- **A page belongs to an inode, not to a job.** A barred job shares it with its neighbours, and its stores ask nobody. So jobs that start later need another inode for that file, and a neighbour on the poisoned one fails too.
- **The patience must exceed the time by which nodes differ in finding the disk again.** The model assumes 3 ticks. A controller's failover can take seconds, so a watcher that has itself reconnected must keep today's allowance.

## Not modelled

What a job is, how the mappers of an inode are found, pins of unlinked files, a second inode for a poisoned file, the supervisor's own death, clocks that drift, and whether a rejoin ends at all.

## The build

### The tables

| Option | For | Against |
|---|---|---|
| Write them out when the node exits | Nothing on the hot path. | Nothing after `kill -9`, and a second mechanism if that is wanted. |
| A log in shared memory | One sequential store for each change. | It needs compacting, in a process that may die meanwhile. |
| **Records of fixed size in a sparse memfd** | A lookup of a known file is four stores to one cache line. A fence, a crash and an upgrade take one path. | 384 bytes for each of the kernel's inodes, and a layout that releases must share. |

The process can die between any two stores, and nobody reads until it has. So only order matters. A record's first word is written last. A count of lookups rises before its reply and falls after its `FORGET`, so it is
never too low. Records are freed explicitly and never by a drop, which an unwinding or a failed takeover would run.

Names had to be kept. Without them a lookup gives a new inode, the kernel drops the old dentry, and `getcwd` fails in every job.

A change is marked as begun by `interrupt::act` and `entrust`, through which every commit, buffered write and forwarded request already passed. To mark it on arrival would have failed
every change that was waiting for a lock, which in a partition is all of them.

### Commits within 5 ms do nothing for a cut cable

That was the first wrong guess. After a cut no commit ever ends, and the node answers from its caches until its lease does. A render that appends to its log ten times a second is sure to write in those 250 ms,
and so sure to be barred, however soon the commit is started. The prototype's 14 failures in 1,797 were measured with pauses, in which nothing is answered.

| Option | |
|---|---|
| The successor applies the lost changes again | It breaks the rule that nothing buffered is ever written, and needs proof that nobody has touched those files. |
| Every write is durable before it returns | One or two writes to the disk for each `write`. |
| **No change begins unless the disk has answered within 4 ms** | One read of a sector for each change on an idle node, and at most 250 a second on a busy one. A later change waits, unbegun, and goes to the successor. |

The same wait comes before a look at a file that has something unconfirmed. Otherwise every lookup in a hot directory would make a witness for the rest of the lease.

### What a job is

| Option | What goes wrong |
|---|---|
| The session (the prototype) | An agent and all its jobs are one, for ever. A `setsid` child escapes. |
| The process and its descendants | In `mv a b; touch done`, the loser has exited, and `touch` is its sibling. |
| The cgroup | Right where there is one for each job. Elsewhere it is the whole login or container. |
| A mark that the kernel passes on, such as an unused `RLIMIT_LOCKS` | It follows every fork, and is read in one system call. But it changes users' processes, needs `CAP_SYS_RESOURCE`, which containers lack, and there is one for all mounts. |
| **The process group, and all that its processes start** | Two cases cannot be told from outside. |

- **`timeout 9 mv a b` in a script looks like an agent's job,** and the script like the agent. So changes of names are durable before they return, as writes are at the close. A program that has exited has then lost nothing, whosever step it was.
- **An agent that keeps its jobs in its own group looks like a script.** It is barred. What it starts is spared once every loser has had an error, since an exit status has then told it.

On the hot path a job costs one `getpgid` for each open and each unconfirmed change. `/proc` is read only after a loss. Only `status` is used, since `stat` waits for an `execve`, whose close may be waiting for the mount.
That rules out start times, so ids are forgotten twice a second instead.

### Who has seen an old page

The model bars every mapper unless the watchdog has seen all pages go in time. In the first runs of `torture --rejoin`, 38 of 199 and 17 of 202 renders failed, nearly all for that.
One page that is locked for a fill keeps the watchdog's sweep from ending, and those jobs poll a mapped file that changes five times a second. There are now three proofs, and any one spares a job:

1. The watchdog's sweep ended within the lease's margin.
2. The file's `ctime` is what it was at the last fill. That spares programs and textures even if the whole machine stood still.
3. The node itself saw that inode's pages go in time. With this, 1 of 93 failed.

A *poisoned* inode needed no state. The successor forgets it, so its fills and write-backs get `ESTALE`, and the next lookup makes another.

### Gaps that a second reading found

Each has a test in `tests/rejoining/jobs.rs`.

- A paused node woke, and answered an unlock before it had heard of its fence. That erased the only evidence that the lock had been lost while it was held. Such a call now needs the lease.
- A reader loaded a neighbour's store through a private mapping and unmapped it. `close` and a shared `munmap` both write the pages back, and so enter every opener. A private `munmap` does not.
- A daemon kept the lock of a starter whose whole group had gone. Holders are now looked for in `/proc`, in that case only.
- `copy_file_range` came in beside this work, and its target was not entered. The match on opcodes now names every one.
- The tables were read in one turn, which with some 100,000 inodes outlasts the successor's own lease.

### The kernel's part

- Threads of a dead node that wait in its own mount cannot exit, so `waitpid` may never return. The watchdog reports the death, and the successor fails those requests first.
- Before Linux 6.9 the kernel cannot send requests again. The node then keeps a copy of each, and the successor answers on the same open device.
- The watchdog must not raise sizes to hide the ends of files, as it does for a dead mount: an append that waits would take 2^62 for its offset.
- In an upgrade a wait for a lock cannot be ended with `EINTR`. Without a signal, the kernel's `ERESTARTSYS` would reach the program. It is left unanswered instead.

### Found by an independent check

- **A read into a shared mapping was lost in an upgrade,** 42 times in 40 upgrades. The kernel had pinned the page, the hand-over dropped it, and only the old process knew of that write-back.
  I had gone through what the kernel holds, and not through what the node knows about it. A successor now assumes that every mapped file has just lost its pages. It also makes the bytes that it writes for such a read durable, since no table has them.
- **A killed job took a second for each open file to end** while its mount had no node: each close was watched only after a second. Closes are now watched at once.
- **`getcwd` showed the old path for some 0.2 s after a takeover,** if another node had moved the directory meanwhile. I had thought that following could not come first, since the held calls have the directories' locks. They seldom have those. A successor now finds the working directories in `/proc`, and gives them and their ancestors 500 ms before it serves.

The simulation (`tools/sim/tests/rejoining.rs`) passed 440 seeds, in which some 48,700 jobs succeeded and 1,630 failed with a reason. It has no planted bug yet to show what it would catch, and it did not find the lost read.

### What it costs

`allmend measure` on 32 idle cores, one run each of 2 to 4 s, in operations a second. Each column adds one thing.

| | Without `--rejoin` | Tables, probe and short leases (`--lazy-names --confirm-within 400ms`) | Commits within 5 ms (`--lazy-names`) | Durable names (the default) |
|---|---|---|---|---|
| `farm`, 64 nodes | 47,000 | 54,800 | 50,600 | 51,900 |
| `private`, 64 nodes | 73,900 | 83,300 | 72,500 | 70,800 |
| `private`, 1 node, 250 us to the disk | 5,410 | not run | 4,790 | 4,060 |
| `stream`, 8 nodes, MiB/s written | 2,180 | not run | 2,280 | 2,090 |

The second column cannot really beat the first, so single runs differ by 15% or more, and the rows of 64 nodes show no cost beyond that. Durable names show where nothing overlaps a round trip: 15% by themselves.
They stay on, since without them a script can go on after a step that has lost its change. `rm -r` and `tar x`, which would pay most, were not measured.

| `farm` under faults, two nodes at a time | Mounts back after | Longest wait on a healthy node | Wrong answers |
|---|---|---|---|
| 10 nodes at 1,500 a second on 4 cores of a busy machine, a kill every 4 s | 0.7 to 1.1 s | 0.62 s | 0 |
| 64 nodes at 40,000 a second, a kill every 4 s | 1.0 to 2.6 s | 8.0 s | 0 |
| The same, a pause of 2 s every 6 s | 2.4 to 3.3 s | 5.9 s | 0 |

The last two rows miss the aim of half a second, and are not explained. That rate is 80% of the most that the machine could do, the warm-up was only 2 s, and waits count from when a call fell due, so much may be backlog.
The worst second after a fault had 32,000 to 42,000 operations. There was no run without faults to compare. `torture --rejoin` has run with 7 nodes only, on a machine with four times as many runnable threads as cores. There 1 of 93 renders that met a fault failed in one run, and 7 of 86 in a later one,
where every barred render had a change that was not yet durable. So the aim of under 1% has not been shown.
