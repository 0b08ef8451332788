# What other people's tests found

Our own tests share our blind spots, so pjdfstest, fsx, fio, stress-ng, git, SQLite and POV-Ray run on real mounts, and a QEMU guest
supplies an older kernel and a target that we did not write. The bugs are in `bugs.md`. All those in the file system were of one kind: a duty
that the kernel hands to a FUSE server without saying so (set-ID bits on `fallocate`, capabilities, attribute namespaces, `ETXTBSY`).

## Alarms that were not ours

- pjdfstest's `EROFS` tests failed with "mount point is busy". The same seven fail on tmpfs in a whole run, and pass alone. They now run apart.
- `mount -o remount` on a FUSE mount goes to a helper that tries to start the daemon again, unless the type has a helper of its own. The
  package now has one; pjdfstest runs without the package, and so with `mount -i`.
- fio's second pass failed on an unaligned job. That job leaves its file short of `size`, so fio laid it out anew. It now sets the size first.
- stress-ng hung while any mount on the machine was stopped, since six of its stressors call `sync`. The test now gives it a `sync` that visits only
  the test's own mounts and [their relays](../bugs/syncfs-makes-nothing-durable.md).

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
| `faa38be`, alone, on a busy machine | 179 | 7 | 444 | clean |
| `faa38be`, with the reader | 178 | 7, and 069 unfinished after 400 s | | clean |
| `91cd2a0`, alone and with the reader: those but 069 | 179 | 6 | | clean |

For the last two commits, `/proc/sys` was read-only, so no test could drop the machine's caches.

Most of those that do not apply need reflinks, a local block device, encryption, quotas, `FIEMAP` or a shutdown call.

| Failure | Reason |
|---|---|
| 426, 467, 477, 756, 777 | `open_by_handle_at` of a file that the kernel has forgotten: [since fixed](../bugs/file-handles-do-not-last.md). Looking into it found [a worse one](../bugs/a-file-handle-opened-another-file.md). |
| 394, 531, 564 | They raise a hard resource limit, which the machine does not allow on any file system. On `faa38be` they were changed to stay within it (soft limits, and 19,000 files), and pass. |
| 062 | Only on the machines that ran `206737f`, whose `awk` is not GNU's. With that one it passes on `31a40de`, in both modes. |
| 504 | It looks for its `flock` in `/proc/locks`. The nodes keep those locks, and the kernel does not. The lock itself works. |
| 128 | On `faa38be`, mounted with `allow-suid`: [`nosuid` was ignored](../bugs/nosuid-was-ignored-beside-allow-suid.md). |
| 478 | Closing a copy of a read-only descriptor left the process's `fcntl` lock. Mended in `3e866d7`. |
| 683, 684 | On `ab92d23` only: set-group-ID survived a stranger's `fallocate`. |

With the reader, 069 (three million tiny appends) and 346 (stores and writes to the same pages) take minutes, because every step takes the lock back. We first took 346 for a hang,
with a limit of 120 s; it passes in 276 s. 069 overran that limit on `ab92d23` too. It is slow, and does not hang: on `faa38be` it passes alone in 238 s, and with the reader and a longer limit in 364 s.

Samba's `ping_pong` on three nodes must see a data increment of 1, 2 and 3 as they join. With `-rw` it always did. With `-rwm`, which maps the file, it saw 0 or 1 on `ab92d23`, and
sees 1, 2 and 3 since the kernel boundary was rebuilt, also on `faa38be` and `91cd2a0`.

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
