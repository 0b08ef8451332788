# Cached reads, mappings and programs at `0ffce882`

A tester (a model) who wrote none of the code tried [cached reads](../decisions/cached-reads.md) on a release build for 45 minutes. Three real nodes ran on three cores of a busy virtual machine, with Linux 7.3.0.
Only the reproducers are in the repository, and the verdicts are model-labelled.

**No `read` was stale or showed a byte that nobody wrote.** A killed node's mappings were stale, for two reasons.

## Finds

| | Promise | What happens | Control | Reproducer |
|---|---|---|---|---|
| 1 | F13, C5 | Many processes map one file, and their node is killed. Another node's `write` and `fsync` return, and loads give the old byte for seconds more. | With up to 64 processes on 48 MiB, none of 5 runs. Without the kill, the write waits. | [many_mappers](../../tests/known-bugs/bytes/many_mappers.py) `crowd` |
| 2 | F13, C5 | The same with 16 processes, if busy jobs share the watchdog's processors: 1.05 s beside 16 jobs on two cores, in one run of two. With 24 beside 32 jobs, 0.6 and 1.2 s. | With the priority of the watchdog's scheduling group raised, none of 4. | The same, `busy` |
| 3 | C25 | A program sends a file by `sendfile`, and closes it. Another node saves a shorter one over it, and the first calls `stat`. The receiver then gets 3,288 zeros among 20,000 bytes, every time. A `truncate` on either node does it too. | With the descriptor open, none of 91. | [Fixed since](../bugs/sent-bytes-turned-into-zeros.md) |
| 4 | C15, O23 | While a node replaces a file by `rename` every 20 ms, 1 to 4% of an SMB client's opens say that the name is not found. | None of 1,000 without the replacement. On tmpfs, 2 of 13,356. | [Fixed since](../bugs/a-replaced-file-was-absent-on-a-gateway.md) |
| 5 | D14 | A cached read of 1 MiB whose block 50 is damaged returns 204,800 bytes. `dd count=1` exits with 0. `tar` says that the file has shrunk, stores zeros for the rest, and exits with 1. | With `O_RDWR` it says `EIO`. `cp`, libnfs and SMB clients get the error. | [short_read_at_damage](../../tests/known-bugs/bytes/short_read_at_damage.py) |

### 1. Nobody waits for a watchdog that is still at work

Each run was without `--rejoin`. In the last column the watchdog had real-time priority and two cores, apart from the other nodes, so it was not starved.

| Processes | MiB | The write returned after | Old bytes after that | The same, in real time |
|--:|--:|--:|--:|--:|
| 100 | 48 | 0.7 s | 0 and 0.2 s | |
| 200 | 48 | 0.7 s | 0.6 to 1.2 s, in 4 of 4 | 0.3 s |
| 400 | 48 | 0.6 s | 0.2 s | 1.2 s |
| 600 | 48 | 0.7 s | 1.8 s | |
| 1,000 | 48 | 0.6 s | over 3 s | |
| 200 | 64, pinned | 1.5 s | 1.6 s | |
| 64 | 512, pinned | 3.3 s | 3.0 s | 0.7 s |

Nothing was stale in one run each with 100 on 64 MiB and 300 on 24 MiB. Nor was it in six where a real-time watchdog shared its cores with the other nodes, which it probably held up.

A drop takes time for each entry in a page table, and `recount_exposure` in `cache/exposure.rs` reckons by bytes. [That was known](../decisions/pages-of-a-dead-node.md#wrong-guesses), and was thought to matter only if the watchdog cannot be heard. But here it can:

- After a kill, `Watch::answer` in `watchdog/process.rs` says `Ready` whether or not the pages are gone.
- `recovery/notice.rs` gives a watchdog that says `AtWork` one second.
- `outlast` in `liveness/lingering.rs` ends at the stated time, even if the watchdog accepts each question.

A rule that would end it: only a watchdog that cannot be heard is timed out, up to the 20 s of F15. With `--rejoin` the write waited in 5 of 5 runs, since the file was followed.

### 2. The watchdog's priority has no effect

`set_up_process` calls `setsid`, and then asks for a nice value of -20. Under `kernel.sched_autogroup_enabled=1` the new session is a scheduling group with a nice value of 0.
So each job with a session of its own weighs as much as the watchdog. A control group with the `cpu` controller should confine it likewise. That was not tried.

### 3. A closed file's pages can be reached

`leave_pages_if_closed` in `cache/reading.rs` leaves them for the next `open`, but a pipe or a socket may hold them. The next reply with a smaller size has the kernel clear the rest of the cut page in place.
`drop_page_at_cut` does nothing for such a file either. That page must be dropped before any reply lowers the size.

### 4. Samba takes a file without links for absent

`strace` shows an `open` with `O_PATH` that succeeds, an `fstat` with `st_nlink=0`, and then the error. The race is Samba's, and a node's slower calls widen it.

### 5. The kernel keeps the error for the next call

`filemap_read` returns what it has copied when a later page fails, as on a local file system.

## What held

The checker kept each state of each file, and compared every answer with the states that the file had during that call. Readers used `pread`, shared and private mappings, `sendfile`, `splice`, io_uring, AIO, `copy_file_range`, `O_DIRECT` by `fcntl`, `fstat` and `lseek`, through two hard links.
Writers on all nodes appended, overwrote, cut, extended, punched, allocated and copied. Some runs added `chmod`, `chown`, `utimes`, links and `fadvise`.

| What ran | Count | Result |
|---|---|---|
| The checker without faults: also with ends at the edges of pages, readers that are killed or stopped, `--buffered` and `--writable-mappings` | About 600,000 answers | None wrong. Under a timer's signals `sendfile` says `EINTR` or ends short. |
| With `--rejoin`: kills, pauses, reloads and stalls of the disk, one run at an offset of 16 TiB | About 850,000 answers, 228 faults | None wrong. Two copies were in doubt, as documented. |
| Without it: pauses, stalls of 10 s, kills, fences and clean leaves | About 75,000 answers, 21 faults | Only the ended mounts' errors. One read by io_uring ended short at a clean leave, as others are known to at a fence. |
| Two files of 1.5 GiB, streamed and mapped past the limit that is trimmed, beside overwrites | 25 GiB read, 260,000 loads, 5 faults | None stale |
| SQLite with read-only and mapped readers, `git gc` and `fsck`, a program overwritten in place, `tail -f`, private copies of pages | 70 s, 40 of them under faults | No failure |
| NFS and SMB readers of a large file, a log and files that are saved over or replaced | 4,500 reads, 16 faults of the gateway's node | No wrong byte. Find 4, and twice `ESTALE` for a replaced file that the NFS client had not opened. |
| An append beside 2,000 sleeping followers, or 1,000 that poll | 12 appends each | 0.03 to 0.11 s |
| [The known zeros of `splice`](../bugs/reads-gave-zeros-past-the-end.md), with readers that are often preempted | 17 million calls, 2,400 appends | Not seen |

## Leads

- Finds 1 and 2 on a machine that is cut off, whose watchdog cannot be heard. No network was cut.
- The same with `--rejoin`, for a file that is not followed, or a drop that outlasts the retention.
- An ordinary user's mount, whose `max_background` the kernel caps. A read-ahead that it holds back would arrive late, and pass for its thread's receipt.
- Cached reads under memory pressure, and past 18 GiB of mapped pages.
