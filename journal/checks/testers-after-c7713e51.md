# What testers found in the fixes since `c7713e51`

Each tester was a model, had Linux 6.18, and wrote none of the code. Each bug has its own file under [bugs](../bugs).

| Commit | Part | Finds | Of those, caused by a fix |
|---|---|---|---|
| `38eab440` | A record of calls and shell jobs, against the promises | 9 | 3 |
| `38eab440` | Mappings, direct reads and rings, also in containers | 6 | 2 |
| `38eab440` | The ways to mount, 800,000 names, backups | 6 | 1, in part |
| The fixes up to `8e6a5521` | Barred jobs, SMB, overlays, the trash, scrub | 8 | 6 |
| Up to `f35b03b7` | Futexes, quotas for mappings, reloads, unmounting | 5 | 5 |
| Up to `708331cc` | Writes of many segments, overflows, the tools beside silent nodes | 2 | 1 |
| `f300ff80` | A record of calls under partitions and reloads, against the promises | 2 | 1 |
| `f300ff80` | Linux 6.1 and 6.12, the package, the kernel's NFS and SMB clients, LIO | 8 | 2; the others were not compared |
| `f300ff80` | The fixes since `708331cc`, and the trash and quotas on a full volume | 6, one of them also above | 4 |
| Up to `4438d1de` | Clocks in the trash, quotas for holes, appends, finished changes | 4 | 4 |
| Up to `dff180a9` | Sums through 164 kills, the table's copy, confirmed writes, moves | 3 | 3 |
| `bc043f5e` | A record of calls and of races between two nodes, against the promises | 3 | 0 of the 2 that could be compared |
| `bc043f5e` | Full and thin volumes, upgrades, snapshots, refused resets | 6, one of them also above | Most were not compared |
| `bc043f5e` | Overlays, containers, Ganesha and Samba | 12 | 3 |
| Up to `c9afb105` | Overlays, links and rights | 4 | 4 |
| Up to `c9afb105` | Mappings, LMDB and witnesses | 3 | 3 |
| Up to `67a41130` | Commits that are read back, the table's copies, the tools | 4 | 4, one of them in part |
| Up to `67a41130` | Rings, overlays and refusals across takeovers | 6 | 1; four more are what fixes had left |

The record on `38eab440` had 613,286 calls and 9,046 shell jobs, under 420 random faults. No confirmed data was lost, no read was stale, and `fsck` was clean. Eight of its nine finds took an aimed fault.
Of the 322 promises, 55 held, 15 held in part, 14 broke and 238 were not reached. An earlier record, of `c7713e51` itself, had 171 that held, 14 that broke and 137 that it did not reach.

The record on `f300ff80` had 1.04 million calls under 441 faults, and lost no confirmed data. 60 promises held, 20 held in part, 8 broke and 234 were not reached.
One of its twelve runs, with nodes of both releases, had a torn append on an old node and 14 sizes or reads in mid-record. Killed jobs lingered for up to 9.7 s during faults. The second is not traced, and [the first has a likely cause](a-torn-append-and-42-errors.md).
`scripts/test-under-systemd` passed on `f300ff80`, with a package made by hand.

The record on `bc043f5e` had 826,341 calls under 194 faults, and lost no confirmed data. With the project's own scenes it reached 126 promises, of which 105 held and 21 broke.
Killed jobs stayed in `fuse_flush` for over 2 s. Another tester saw `grow` fail once on a full thin disk, and a hard-linked FIFO say `ESTALE` in an overlay. A third saw LMDB commit four times more slowly beside a busy mapping. None of these is traced.

## 2,000 faults under shell jobs

`rejoining::shell_jobs` ran four times with `ALLMEND_TEST_FAULTS=500`, on debug builds of `988601a5` and a busy machine. No mount died during the faults. Of 91,818 jobs, 1,342 failed, and none ended with 0 and wrong output.
On `c7713e51` the test fails within 100 faults, since later jobs no longer succeed.

**Two of the four runs failed at their end:** all three nodes were told to leave, and one was fenced as it did so. That is not traced.
By reading, a leaver's heartbeats state the short patience of `--rejoin` until `begin_leaving`, and it need not write another before it stops beating. A stall of a third of a second would then get it fenced, as at any other time.

The test first demanded that no job fail on a healthy node. SQLite did, since the first `fsync` of a file that has lost a write reports that on any node. The test now allows just that error, by SQLite's own log.

## The earlier testers' reproducers

On `2e3eefdc`, 212 cases had ended when the run was cut off for time. Controls were not run.

| Cases | Outcome |
|---|---|
| 180 | The bug was not seen. |
| 2 | It shows: a takeover or an upgrade with many open files is slow. |
| 13 | No verdict. They are of the NFS gateway and, as far as they were looked at, ask for NFS 3, which is off. |
| 15 | No verdict: the programs in C, for which their runner crashes before it starts them. |
| 2 | No verdict: a link in an overlay, which now says `EXDEV`, and `killed_job_hangs`, which was not traced. |

## Second readings

A tester read the older tests that the fixes for barred jobs had changed. Three are a little weaker. "Execute beside a write" is played only with a page, since no other write stays buffered there.
The crowds rest for 10 s again, which also lets them settle longer. The simulated kernel forgives `EACCES` from the whole of the node's own read, and the real one only from the read itself.

These changes had no second reader then. [Most have had one since](tests-made-strict-again.md):

- `umount_returns_only_when_the_last_changes_are_durable`, which no longer tests the unmount helper's own wait;
- `read_from_another_mount.py killed`, whose `fsync` failed in 3 of 10 runs or more since a lost copy is now reported. It allows one `EIO`, only if the node has logged that loss, and still demands the later write;
- the gateways' tests, which moved to NFS 4, `set_id` and `handle_on_a_dead_mount.py`;
- the tests of freed files in `coherence/removing.rs`, `coherence/retrying.rs` and `exactness/names.rs`;
- the counts of commits of a database and of a ring, the hidden ring, the stalled `chown`, and the waits for a user namespace;
- the failpoint `fs.update.owner_before_decision`, which now comes before a batch or a convoy accepts its calls. A test of a killed removal had stopped the owner after that, and failed.

Two testers read the older tests that changed after `bc043f5e`. They found them as strict or stricter, but for these:

- The test of LMDB accepts a survivor that waits. The wait has a test of its own, in which the node dies before the commit and not after it.
- `publishing_a_frame…` allows one more read for each commit, which is its reading back.
- The gateway's `set_id` and `new_links` make only links that are still allowed. `its_owner_can` is expected to fail for the others. Its file was not made through NFS, and now is.
- A step of `pause_until_fenced` was played again without a proof that the disk had hung up. It now needs the disk's count of lost answers to have risen.
- The journal's rig had lost all features. It has them all again. With `table-copy` a replay reads that table first, so the test of a journal that reads differently every time begins its flips after that, and then tries the table too.

## Not tried

The fixes between `dff180a9` and `bc043f5e` had no tester who read them, and `e827503d` had only the scripts of the tester whose finds it mends. Nobody has tried the changed surveys, delayed links, the RPM, or `fs.fuse.max_pages_limit`.
No fix since `f300ff80` has run on real LIO or on Linux 7.3. Since `6c2263db`, nobody has run the 18 minutes or `scripts/soak`.

## Owed by the fixes since `f300ff80`

- **Tests that were never seen to fail without their fix:** NFS 4.2, the package's upgrade script, the node ids of many links, the witness that has gone, the holes of an overdrawn file, the sentinel's registrations, a blip of medium errors, `a_successor_serves_before…`, and those of changes that a successor finishes.
- No test asserts any longer that an `smbd` without locks is cut off. The test that did timed out once, for an unknown cause.
- The six tests that [the second reader](tests-made-strict-again.md) made strict again have had no further reader. Nor have the new arguments that no fix is possible, for names, locks on directories, `sync`, and four limits of arrays.
- An unlock's `EIO` after another node had died with the file mapped did not show again.
