# A record of requests at `0ffce882`

A tester (a model) that wrote none of the code had an hour for retained locks, early fences, receipts and takeovers. It ran a release build from just after that commit (the checkout was `6e733e82`) on Linux 7.3, with `fs.fuse.max_pages_limit` at 256.
It had three cores of a machine whose load was 60 to 200, and clusters of two to five nodes.

**No confirmed data was lost, no change was made twice, and no lock had two holders.** But a rename can hang for good, and a running program can get another build's bytes.

## Finds

Each had a program in `tests/known-bugs/rejoin_core/`, which passed with `--control`. Causes are from reading, and paths are below `crates/`. All but 6 take `--rejoin`.

| | Find | Promises | How often | Program |
|---|---|---|---|---|
| 1 | The rename of a directory never returns after a takeover | B7, B13, R1 | 7 of 8 runs, within 9 kills; in the other a rename failed first | `rename_hangs.py` |
| 2 | A running program gets the bytes of a build with the same `mtime` | R2, R10, N12 | 4 of 4 kills, 4 of 4 cuts of 1 s | `program_changes.py runner` |
| 3 | A job writes into a program that another node has started meanwhile | N12 | 4 of 4 each: reloads, kills and cuts | `program_changes.py writer` |
| 4 | A pause of 1 s kills a job for its own change | F4, R4 | 34 of 40 | `own_change_kills.py` |
| 5 | An overwrite says `EIO`, though nobody else has written its bytes | R10, P3 | 5 of 180 writers that met a fault | `tile_says_eio.py` |
| 6 | `fgetxattr` of an open directory says `ESTALE` | F1 | 2 of 2 | `open_directory_is_stale.py` |
| 7 | A waiter for a lock loses its place | N22 | 5 of 5 | `waiter_loses_its_place.py` |
| 8 | `/proc` shows an exchanged file as deleted, for good | C19 | 3 of 3 runs | `exchanged_file_is_deleted.py` |

**1.** The directory has a subdirectory that the kernel knows. It takes an exchange, or a plain move that another node undoes during the takeover; 40 kills beside other plain moves and 42 beside moves there and back did not show it.
The call still waited after 47 s. So do listings of its parents, and other nodes' moves of unrelated directories. Killing the job ends it. A random run met it first, and there a reload failed after 29 s.

Before its reply, a rename calls `hide_below_second_inodes` (`fuse/src/calls/dentries/hiding.rs:36`). That takes each inode whose recorded name is not the new place for a second one, and drops the dentries below it.
After a takeover that can be the very inode which the rename has locked, so the node's thread sleeps in `fuse_reverse_inval_entry`. Why the record differs was not traced; 8 may have the same cause.
*Rule:* no reply waits without a limit for a notification that needs an inode's lock.

**2.** A running program is no followed file, so another node's `cp -p` over it succeeds as soon as its node is fenced. The successor tells a write by `mtime` alone (`fuse/src/calls/takeover/resuming.rs:286`), and reproducible builds share one.
With another `mtime` the program dies of `SIGBUS`, for a fault that is to cost no job. *Rule:* tell changes by the version of the contents, and retain whatever a node guards for its jobs.

**3.** Trustees stand in only for programs that run (`fs/src/advisory/trust.rs`), and nothing is retained for a writer. `reopen` then gives the right to write back without asking who runs the file.
*Rule:* both sides of `ETXTBSY` are kept in trust and retained, and are checked again at a reopening.

**4.** The job has read an open file, and has then renamed, removed, touched or extended it, or changed its mode. Supervisor, node and watchdog stand still. This killed 3 of 70 jobs that ran `git gc` under mixed faults.
Pages are judged by the `ctime` at the last fill (`fuse/src/tables/inodes.rs:228`), which the node's own changes move too. *Rule:* judge by the version of the contents, and renew it whenever the pages were kept true.

**5.** Two nodes overwrite separate tiles of a file. The write was noted, and its data never reached the disk. `is_untouched` is about the whole file (`fs/src/data/resumed.rs:40`), so the other tile's change leaves it in doubt.
*Rule:* note a checksum of the old bytes, and finish a write whose sectors are all old or new.

**6.** Another node moves the directory while a slow call keeps the old parent locked for over 1.1 s. An unlisted call counts as one that may walk `..` (`mount/src/callers/purposes.rs:64`), so it is sent back, and the kernel repeats no call by descriptor.
`fsetxattr` fails too. *Rule:* list every call that takes only a descriptor.

**7.** A request that a successor takes up begins its wait anew (`fs/src/advisory/waits.rs:47`). *Rule:* keep the start of each wait in the tables.

## What held

| Check | Size | Result |
|---|---|---|
| Records of calls on shared names, bytes and locks, judged for one order that explains them, then a crash of all and `fsck` | 5 runs, 152,331 calls, 309 faults | Finds 1 and 6. Three cached reads were mixed with an overlapping change, by their look as the manual allows. Two renames and two open directories said `ESTALE`, which is known. In the first run the judge stopped early on 9 of 13 sets of files, at a `ZERO_RANGE` that is now refused. |
| A job makes one of 40 kinds of change, and another node undoes it as soon as it shows | 17,043 changes, 175 faults, also of owners and fresh successors, and with trash and a quota | Each showed exactly once, and none failed. Two jobs that moved directories were killed, which looks like [a known bug](../bugs/a-refusal-barred-its-job.md#what-is-left). |
| Intervals in which `flock`, `fcntl` and open-file locks were surely held, also on read-only and plain mounts | 3,426 locks, 109 faults, up to three at once | No overlap. Six holders were killed, all after a long outage. |
| 300 locks that each have a waiter, while holders and keepers die, reload and join | 53 faults | No waiter got one, and no holder was killed. |
| One lock with a waiter: cuts and pauses of 1.9 to 3.2 s, and a kill beside a stall or crash of the disk | 11 faults | Kept. After a cut of 6.5 s it was lost, and its holder killed. |
| Another node looks by `sendfile`, `copy_file_range`, a mapping, `FIONREAD` and an append's offset after each change | 39 faults | Never old. |
| Overwrites with `O_DIRECT`, of 8 MiB or by four threads | 24 faults | No error. |
| `git`, `tar`, SQLite, a counter under `flock`, and programs that are copied and run | 1,275 jobs, 52 faults | Only find 4. |

**A wrong guess.** The closes of killed jobs that are noted in a hand-over seemed to outlive its calling off, and to end a later process's locks. They are cleared (`fuse/src/calls/takeover/mod.rs:114`).

## Leads

- A plain mount was evicted by a cut from its peers that was meant to last under 1.8 s, while another node restarted. Its survey lasted 2.4 s. The true length of the cut was not recorded, and load may explain it.
- Once a node learnt of its fence about 11 s after a cut of at most 7 s should have ended. An aimed cut of 6.5 s took only 0.8 s more.
- By reading, a `touch` of a running program during an outage, or in the 0.25 s before it, costs that program its file.
- By reading, a holder of a lost lock is spared if he was given the descriptor from outside his process group, and that group has a sound descriptor of the file (`loss_of` in `takeover/verdict.rs`).
- Not tried: more than five nodes, several controllers or LUNs, a full volume, writable mappings, `--confirm-within`, `--export`, and nodes of an older release.
