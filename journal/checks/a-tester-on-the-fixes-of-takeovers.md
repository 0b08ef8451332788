# The fixes of takeovers, at badc745c

A tester (a model) read these fixes, and tried them on the release build, on Linux 7.3 and three cores of a busy machine. *Before* is `ddb0f336`. Paths are below `crates/`, and causes come from reading.
The reproducers were in `tests/known-bugs/takeovers/` until their bugs were fixed.

## Finds

### 1. Overwrites fill a thin disk, and empty the trash

**The fixes brought this in.** It takes no fault. One job under `--rejoin` overwrites a file of 32 MiB, on a thin disk that has 70 of its 200 MiB in use. Within seconds the disk is full, and the trash is emptied for good: 4 runs of 4.
Another node's small files got `ENOSPC`, 17 of 218 and 16 of 238. Before, the disk reached 95 MiB, the trash stayed and nothing failed. Without `--rejoin` the trash stays too.
[The decision](../decisions/overwrites-out-of-place.md#space) says that an overwrite must not empty the trash.

With ample storage, that job took about 230 MiB more than before. A file of 256 MiB that `fio` overwrote for 24 s took the disk from 275 to 702 MiB, and 4 s later none had come back.

**Cause.** `plan_move` stops only once the disk has refused a write (`fs/src/data/out_of_place.rs:33`). That same flag makes the trash give way (`fs/src/trash/room.rs:66`), while the old blocks still have their storage. About 1.5 s later the moves have filled the disk again.
**Rule.** Before the trash gives way or a call is refused, all nodes unmap what they have freed. After a refusal nothing moves for minutes.

### 2. A file system that hangs above a bind mount stops the freeing of files

**The fixes brought this in.** A directory of the volume is bound below another file system, whose server stops. A removed file of 200 MiB then stays taken after its last holder has closed it: 3 runs of 3. Before, or without the bind, it is freed within 3 s.

**Cause.** The search for holders walks the path of each bind mount (`mount/src/mountpoint/everywhere.rs`), and so waits for whatever lies above it. The node owes its answer meanwhile, and is not asked again (`fs/src/held/asking.rs`).
**Rule.** No look waits for another file system.

### 3. A terminal that nobody reads still blocks the log

It was so before, and the fix holds only for pipes and sockets. With such a terminal as standard error, the supervisor slept in its `write`, and a reload hung: 4 runs of 4.

**Cause.** To `poll`, a terminal has room if one byte fits (`cli/src/log.rs:75`). The whole line is then written, and waits.
**Rule.** Only the log's own thread writes to a terminal.

## What moving costs

Each figure is one run, on a busy machine.

| Case | Before | Now |
|---|---|---|
| Six jobs overwrite 1 MiB each, and the free space is in pieces of 4 KiB | 1,488 writes in 5 s | 140 |
| Another node reads 64 MiB in order, after 16,384 overwrites of 4 KiB | 0.22 s | 1.82 s; a file that was not overwritten took 0.46 s in both |
| Those overwrites, with `--confirm-within 1s` | 6.6 s | 7.4 s |
| SQLite, with a writer on each of two nodes | 12 commits in 8 s | 11 |
| A quota of 20 MiB that is full, after 1,500 overwrites | 20 MiB | 20.1 MiB, and none failed |

The first is not among the decision's costs. A wish that can be met only in crumbs might better be denied.

## What held

| Trial | Count |
|---|---|
| Random overwrites against a model, then `fsck`; on volumes with 30 to 100 MiB free too | About 170,000 writes in 5 runs, with 18 kills and reloads. No error, and no wrong byte. |
| A reader of overwrites of 1 MiB, with the file or the free space in pieces | 51 kills under six writers. None was seen torn, and none said `EIO`. |
| The trash on a volume that is 98% full, and not thin | It stayed through 3,011 overwrites of 1 MiB. |
| SQLite on two nodes | 24 kills, but only 22 commits. All were there, and its own check passed. |
| A record of requests on four nodes, with a checker | 44,283 calls and 52 faults. 20 sets of files were explained, and one has the first lead below. |
| The same, with 40 MiB free and crashes of the disk | 8,297 calls and 44 faults. 17 sets were explained, one was too hard, and one has the second lead. |
| Writes, stores to a mapping, punches, truncates and preallocations against a model, then `fsck --data` | 5,634 steps and 24 reloads. No error, and no wrong byte. |
| Pages that `sendfile` has left in a pipe, and then a cut | 72 cases, among them links, `O_PATH`, open writers, reloads and kills. No byte changed. |
| Renames and exchanges of directories with a job inside | About 190 steps through 27 kills and reloads. Names and `getcwd` were right. |
| A node whose limit of descriptors falls to 64, 30, 12 and 6 | Writes, locks, a move and a removal all worked. |
| `umount -f` | Shared and private mappers, a daemon, one that may not be dumped and one that keeps forking loaded no old byte. A bystander lived. |
| A log that is a full pipe or socket | 70 reloads, 2 kills and 2 exits. |
| A reload from `13624fb9` | It raised no alert about the read gate. |

A second `mount --rejoin` under `flock` on a file of the volume is refused. That is right: before, it waited for itself.

## The second reading

| Test, checker or promise | As strict? | Why |
|---|---|---|
| `the_kernel_does_not_hoard_files_whose_locks_have_gone` | Its assertion is | The same 50,000 directories and the same bound. The time for making them is five times as long, which was only a guard against hangs. It hides no slowdown: 2,000 `mkdir` took 7.1 s before and 7.3 s now. |
| The previous release, now `13624fb9` | Yes | It follows `e0fb3075`, and speaks protocol 12 too. No test now upgrades from `e0fb3075`, whose volume stays in `tests/formats`. |
| `nor_does_one_that_has_never_had_the_descriptor` | Stricter | It was a known race, and must now pass. |
| `nor_on_a_node_that_has_no_read_gate` | Yes | It gives the new option, and asserts the same. |
| `one_in_place_fails_only_if_it_had_shown_and_has_been_written_over`, `a_script_fails_whose_step_has_ignored_a_gap_in_its_output` | Yes | The same assertions, with the overwrite kept in place by a failpoint. The new way has a test of its own. |
| `a_copy_finds_no_old_end_in_an_upgrade_though_the_extender_is_killed`, `a_stranger_is_not_killed_that_has_been_given_a_losers_id` | Yes | Only moved into shared code. |
| The overwrites in `receipts.rs` | Yes | All five cases stay, on a full volume. With room, three are run, and one must now succeed where it might fail. The two earlier steps are left to `every_step` there. |
| The unit test in `abandoned.rs` | Looser, with cause | An orderly leave no longer counts, since the leaver now tells what it knows. Two cases are new. But a leaver of an older release tells nothing, and its leave used to count. The branch for an unnamed predecessor has no case here. |
| `tools/sim`: `Hall`, names of initiators, the swaps of LIO | Yes | The same steps and `fsck`. The swaps are a further fault. |
| `tools/torture` | Yes | Two seeds in 32 get a further fault. Only a crowd may go without the read gate, as it did unasked. |
| `tools/kernel-model` | Yes | It only gains calls. |
| `semantics.md`: closes, and files that are open elsewhere | Stricter | |
| `semantics.md`: who is killed after `umount -f` | Yes | Fewer bystanders are. |
| `semantics.md`: root removes a name whose inode is *corrupt*, not *damaged* | Narrower, with cause | An unreadable inode may come back. |
| T1 in `list.md` | Yes, but worded badly | "Only the nodes of 0.2.0 need that" reads as if it covered whole sectors too, which every node needs. |

None is looser without cause. Two other texts are off:

- `rare.md` still has the row of `tile_says_eio.py`, whose bug is fixed but for full volumes. It did not show in the 75 s that it was given. And it has two rows for many mappers.
- `docs/rejoining.md` says that an overwrite goes in place only if the volume or a thin disk is full. By reading, it also does for 3 s after a round has found space scarce, and whenever the groups with room are locked.

## Leads

- A read that met another node's truncate from 31 units to 12 ended at 24, which is neither size. It showed once, and was probably a cached read. `semantics.md` says that such a read ends at either size.
- A read mixed old bytes with those of a write that overlapped it in time, once. A cached read may, and the checker is older than those. Its descriptor's mode was not looked up.
- For an unnamed predecessor, `has_lost_another` counts `Dead` but not `Vanished`. And a leaver does not look whether anybody has heard its word.
- After `umount -f`, a mapper that calls itself `allmend-node` is taken for ours, and lives.
- Not tried: the old release's list of barred jobs, a lack of fanotify's groups, creates whose file is freed in an outage, and overwrites beside snapshots.
