# What other people's tests found

Our own tests share our blind spots, so pjdfstest, fsx, fio, stress-ng, git, SQLite and POV-Ray run on real mounts, and a QEMU guest
supplies an older kernel and a target that we did not write. The bugs are in `bugs.md`. All those in the file system were of one kind: a duty
that the kernel hands to a FUSE server without saying so (set-ID bits on `fallocate`, capabilities, attribute namespaces, `ETXTBSY`).

## Alarms that were not ours

- pjdfstest's `EROFS` tests failed with "mount point is busy". The same seven fail on tmpfs in a whole run, and pass alone. They now run apart.
- `mount -o remount` on a FUSE mount goes to a helper that tries to start the daemon again, unless the type has a helper of its own. The
  package now has one; pjdfstest runs without the package, and so with `mount -i`.
- fio's second pass failed on an unaligned job. That job leaves its file short of `size`, so fio laid it out anew. It now sets the size first.

One that looked like a flaky test was ours: `open::etxtbsy` failed in 3 runs of 150, and in none of 150 on tmpfs. After the fix, none of 300.

## xfstests and `ping_pong`

Both are run by hand, and nothing of them is in the tree. xfstests (`63a29724`) runs with `FSTYP=fuse` and `mount.allmend` as the helper, on two volumes of 6 GiB, with `fsck` after
each test. The suite kills by name and changes the machine's settings, so each test has its own PID, mount and network namespaces, and generic/460, 597, 598, 622 and 650 are left
out. In the second mode another node keeps listing both volumes and reading the first 16 MiB of every file, and any error of its own but a vanished name fails the test.

| generic's `quick` group | Passed | Failed | Not applicable | `fsck` |
|---|--:|--:|--:|---|
| `ab92d23`, alone | 166 | 11 | 453 | clean |
| `7f9d372`, alone | 168 | 9 | 453 | clean |
| `7f9d372`, with the reader: those 177, and 344 | 169 | 9 | | clean |
| `206737f`, alone | 173 | 10 | 447 | clean |
| `206737f`, with the reader | 172 | 10, and 069 unfinished after 400 s | | clean |
| `9c9eaf5`, alone: 615 of the 630 | 168 | 9 | 438 | clean |
| `9c9eaf5`, with the reader | 166 | 9, and 069 and 346 unfinished when the run was ended | | clean |
| `ff3bd14`, alone | 180 | 4 | 446 | clean |
| `ff3bd14`, with the reader | 179 | 4, and 069 unfinished after 500 s | | clean |

Most of those that do not apply need reflinks, a local block device, encryption, quotas, `FIEMAP` or a shutdown call.

On `ff3bd14` the four are 394, 504, 531 and 564. In a run on `619bd29`, the reader once got `ENXIO` beside 011, which puts device files under names that it had just seen as regular ones.

| Failure | Reason |
|---|---|
| 426, 467, 477, 756, 777 | `open_by_handle_at` after the caches were dropped. Only up to `206737f`: the mount could not be exported. |
| 394, 531, 564 | They raise a resource limit, which the machine does not allow on any file system. |
| 062 | Only on machines whose `awk` is not GNU's. With that one it passes. |
| 128, 294, 306, 452 | Only on `9c9eaf5`, by the options that we gave every mount: `allow-suid` overrode the test's `nosuid`, and a remount printed a warning about the others. |
| 504 | It looks for its `flock` in `/proc/locks`. The nodes keep those locks, and the kernel does not. |
| 478 | Closing a copy of a read-only descriptor left the process's `fcntl` lock. Mended in `3e866d7`. |
| 683, 684 | On `ab92d23` only: set-group-ID survived a stranger's `fallocate`. |

With the reader, 069 (three million tiny appends) and 346 (stores and writes to the same pages) take minutes, because every step takes the lock back. We first took 346 for a hang,
with a limit of 120 s; it passes in 276 s. 069 overran that limit on `ab92d23` too.

Samba's `ping_pong` on three nodes must see a data increment of 1, 2 and 3 as they join. With `-rw` it always did. With `-rwm`, which maps the file, it saw 0 or 1 on `ab92d23`, and
sees 1, 2 and 3 since the kernel boundary was rebuilt.

## The old failures, ten times over

The programs that had shown `ab92d23` wrong were run on `9c9eaf5`, with others written from the same descriptions by someone who had not written the kernel boundary. Each ran on three nodes, twice: in the machine's PID
namespace, and with nodes and programs together in one of their own. **No answer was wrong.**

| What had gone wrong | Tries, each time |
|---|--:|
| A mapping undoes a synced write: with a reader elsewhere; on one node alone; another node's write | 20,000 each |
| Two nodes' `msync`s undo each other | 40,000 |
| An append is missed by AIO, `sendfile` or `splice`; by io_uring, `copy_file_range` or a mapping | 100 each; 2,000 each |
| Two nodes win one `rename`; through io_uring | 20,000 each |
| A former owner may `chmod`, or a new one may not | 5,200 |
| A reader gets zeros or `EINTR` beside saves with `O_TRUNC` | 20,000 saves, 800,000 reads |
| `stat` gives an old time | 147 million |
| `ESTALE` when users race for a name | 50,000 |

On `ff3bd14` the same runs, and `ping_pong -rwm`, were right again, but for one: **three reads had zeros, in 40,000 saves.** That [came with `ca6eaa2`](fault-runs.md#ten-minutes-on-separate-machines-on-ff3bd14).

A node that is alone in a PID namespace refuses to mount for programs outside it. We also lied to it, by `--contained`. Then all callers have the id 0, and it cannot tell when one has run: calls beside another node's changes took
far longer, and the reader beside the saves **got zeros.** The synced writes, the renames and the `chmod`s stayed right. Since `30eb010` such callers read past the page cache; that run has not been repeated.

## A local file system as the judge

`cli/tests/exactness` plays each scenario on ext4 as well, so a scenario cannot ask for the impossible. Its `access.rs` goes further, and compares the two call by call, with modes,
owners, ACLs, groups and capabilities drawn at random. On `ab92d23`, 14 of 1,000 cases differed. When the node took over the checks from the kernel, the first 400 cases showed
every call that the kernel then allows without asking: opening a FIFO, `inotify`, `dir/.`, and `access` with a capability.

Two of our guesses about these tests were wrong.

- The test of old times counted `stat`s, and changed the time as fast as it could. The new boundary caches only what has stood for 200 ms, so that test was slow and no longer met a cache
  at all. It now rests after every fifty changes. On `ab92d23` its first form saw 1 old time in 147 million.
- `torture --races` at first gave each reader 300 reads beside the saves. Cached reads were done before the first save had begun, and it found nothing on code that was known to be wrong.
  Readers now go by time, and found zeros in 10 of 86 scripts there.

## The guest

It shares the host's root by 9p, read-only, so the very same test programs run there with no image to build. KVM inside a virtual machine
started but never printed a line, so emulation is the default. The coherence tests then take six minutes. On Linux 6.1 no check of
coherence, locking or POSIX failed. One test never reached its precondition, two nodes changing a directory within 20 ms, and was at first left out
under emulation. A setting for those 20 ms would have tested another program than the one that ships. Instead that test has a guest of its
own, whose clock counts instructions (`-icount`), and there it passes unchanged, in 23 s with the boot. That guest has one processor, so the
other tests stay in the one that has four.
