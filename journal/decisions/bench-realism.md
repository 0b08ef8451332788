# A bench that stopped flattering

## The problem

The first `allmend bench` led the tuning astray in five ways. Each was suspected from other loads, and is now
reproduced by the bench itself on `ab92d23`: 64 nodes, a quiet machine of 32 cores, three runs.

| it flattered by | as it was | as it is |
|---|---|---|
| One hot directory, with renames only within it | `hotdir`: 13,500 to 14,400 a second, level with MooseFS | `mixed`: 7,500 to 8,400 at 18 messages each, where MooseFS makes 16,200 to 21,800 |
| Root owning everything | 2.74 to 2.76 FUSE calls an operation | 3.9 as ordinary users |
| Short runs, which it took for the steady state | cold: 70,000 to 86,000 a second, 2.5 messages | `--warm`: 107,000 to 118,000, 1.44 messages |
| Adding threads as calls stall | two nodes stopped: the worst second has 37,300 operations | `--sequential`: 3,300 to 4,500, and 531 to 579 s of job time lost |
| Checking freshness only within one driver | a machine that sees none of the others' changes passes | see below |

The third erred against us, not for us: it sent the tuning after cold misses.

## Choices

**Users.** A process for each user would have needed the ledgers in shared memory. Linux keeps credentials for each thread,
so a thread takes on its job's effective uid before a step, at two system calls. `setfsuid` would be one, but leaves
`CAP_SYS_ADMIN` and a uid of 0 in `/proc`, which a FUSE daemon may read.

**Warm.** Running for ten minutes first would make a comparison take a day. Reading every asset on every node would flatter
again. So each node reads each asset with the chance that ten minutes of Zipf draws would have reached it. Frames are left
cold on purpose: a node stats a given frame about once in fifteen of its versions, so those stats are cold in the steady state too.

**Job time lost.** Summing all waits over some threshold needs a threshold. Letting jobs catch up after a stall would hide
it, and real jobs cannot. So a job has a fixed time for a step, and what it overruns by is lost. With no fault, that came to
0.1 to 5 s in 11 s for 256 jobs, a hundredth of what two deaths cost.

Both pacings stay. In sequence, a stall captures nearly all jobs within a second, and then there is nobody left to show that
untouched files are still served.

**No step calls into a second mount any more.** Following a log and reading a frame used to hop to another node inside the
writer's step. In sequence that would let a stopped node capture a healthy node's jobs, and with one mount on a machine it hopped to
the same node. Now the reader's own job does it, from an inbox.

**Freshness between machines.**

| | |
|---|---|
| Log every call and compare afterwards by wall clocks | Rejected on paper. Clocks differ by tens of milliseconds, which is the staleness that we look for. |
| Ask the writer's driver before and after each read | Rejected on paper. Exact, but it adds two round trips to the calls that are being timed. |
| Announce changes, and judge at the reader | Rejected on paper. A reader cannot tell a stale absence from a removal that it has not yet heard of, so it could check only contents. It would also have to guess whether the writer had crashed. |
| **Announce changes, and send what differs to the writer** | Built. A later judgement is only ever more lenient, so lost and late datagrams raise no false alarm. |

On three machines with one mount each, 2 ms apart, `farm --scale 0.01` ran for 4 s on `ab92d23`. As built, 1,729 answers were held against
other machines' changes and none was wrong. With `no-invalidation` planted, 24 of 1,671 were: short logs, and a replaced asset's old
size and contents. On `809a3b8`, a machine that was cut off and lost its power was reported by the other two, with its three classes of wait.

**Waits in a row.** Dividing times by the latency infers them, and fails under load. A Lamport clock in each task counts the
longest chain since the node started, not since the call did. A counter passed down the call would miss all that shared tasks
do for it, such as the commit, and would need a hook in every protocol. So the path travels with wake-ups, messages and disk
commands, and the hooks are in `spawn`, the peer link, the initiator and the adapter. It needed no change when directory
owners replaced holders. As a check: closing a small file counts exactly two writes, at the median and the p99.

## What went wrong

- **The planted bug `no-invalidation` is invisible to `farm` on the new kernel boundary,** with one driver or two. The kernel
  keeps no file's name now, every version is a new file, and a log's new size drops its pages. No workload overwrites in place; `torture`
  does. The proof between machines therefore uses `ab92d23`, where that bug leaves stale names.
- **A bench that exited cleanly with no report counted as a good run,** and a comparison printed an empty table. A mistyped
  `-h` showed it. It is a trouble now.
- **Two seconds of warming up give half the rate of three** (40,000 to 46,000 against 70,000 to 86,000, on different hosts).
  Compare `farm` only within one series, or warm.
- **One comparison set a build without link-time optimisation against builds with it,** through a local Cargo setting, and blamed the newer code
  for 42% more user time in the nodes. Built alike, `6a5c0a8` has 11, 24 and 31% more than `ab92d23` (8 nodes at a fixed rate, on a loaded
  machine). The profile is flat: wake-ups are a quarter, and no function of ours has 1%. The newer code gets 23% more lookups, and a `FLUSH`
  for every reader's close. `codegen-units = 1` took 5 to 17% off the user time and nearly doubled the build; it was not adopted on figures that noisy.
