# One rig for real clusters

## The problem

`allmend up`, `torture`, `measure`, the system tests and `tests/promises/check.py` each started a disk and nodes. The four in Rust had three
types for a child process, four ways to wait for the disk, three to remove what was left, and two copies each of the private network and of
the reading of `/proc/PID/stat`. Each had learnt something that the others had not: only one knew where its own part of a shared log began.

## The design

`tools/rig` has `Process`, `Cluster` and the network. What really differs between the callers is how a process is started, and that is a `Launcher`:

| Caller | Its need |
|---|---|
| `torture`, `measure` | Any version of the program, and logs that grow. |
| `up` | A new log of mode 600 for each run, with the last one kept. It must hear Ctrl-C while it waits, so each wait is also there as a single look. |
| The tests | A child must not inherit the test's files on a mount, and `fork` is too slow beside a thousand busy threads. Their waits panic. |

The rig depends on no other crate of ours, so `torture` still shares no code with what it judges. That is why `is_mounted` asks `statx`, and not
the table of mounts in `crates/mount`. Each caller keeps its own sign that a node is up: the log for `up` and the tests, the mount point for
`measure`, and for `torture` an answer from the mount, since that is one of the promises.

`measure` is now a module of `bench`. It had depended on all of `torture` for three helpers.

## What stays apart

- **`check.py`.** It is the second opinion on `torture`, and has a network of another kind: a bridge, and a namespace for each node. Its scenes
  handle its processes and links directly, on about forty lines. To use the rig it would need a program and a protocol between the languages, and its
  scenes would change while the code that they judge is changing. Not built.
- **The bench's histogram.** `hdrhistogram` cannot be added to without a lock, and a thread that lost its core inside that lock would be reported as a stall
  of the file system. One for each thread avoids the lock, but the bench has up to 6,000 threads and 18 kinds of call. At two significant figures a histogram
  has 3,328 counters, so that would be 1.4 GB with counters of 32 bits, against 8 MB now, and it would be allocated during the very stall that is being
  measured. These figures are computed; it was not built.
