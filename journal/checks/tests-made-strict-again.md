# Loosened tests, made strict again

| Test | Now | How it comes out |
|---|---|---|
| The restores of `torture --rejoin --trash` | On node 0, the busiest, as before `6c2263db`. A run that restores nothing fails. | The short run passes. |
| The drills' load | 8 operations a second for each node, as before `e2c79b85`. | Not run on 1,024 nodes, where it is expected to fail. |
| The simulated crowds | 1,024 nodes for a split, a rack with and without `--rejoin` and its return, and a blackout that needs resets. The old bounds and rests hold. The tests of 256 stay. | All pass. Each takes 80 to 100 s on a busy machine. |

## A test that misread a log

`rolling_restarts_through_the_whole_farm_leak_no_slot_and_no_key` failed once, in parsing the first line that had the word "mounted".
By reading, that was the refusal of a peer that "has mounted a copy of the disk": it is the only other such line that a starting node can log. All tests now wait for the exact words of a mount. No limit changed.

## A test that went on too early

`root_of_a_user_namespace_has_the_rights_that_a_local_file_system_gives_him` failed once at a load of 200: the kernel refused its map of ids, which involves no mount.
It took any difference between two `readlink`s for the new namespace, so a failed one would do; that is the likely cause, and not proven. It now waits until `unshare` has become `sleep`.

## A second reading of the tests that changed since `c7713e51`

By a review that had written none of those changes.

| Test | Verdict |
|---|---|
| `read_from_another_mount.py killed` | As strict about the later write. Its one `EIO` reports a lost copy, which is a known issue. |
| The tests of pinned pages, copies and hidden rings | **Weaker:** their expected failures became guards that a loss is reported. One is expected to fail for the loss itself again. |
| `umount_returns_only_when_the_last_changes_are_durable` | **Weaker** without a loop device. `the_unmount_helper_waits_for_a_commit_by_itself` makes up for that. |
| The gateways' tests on NFS 4 | As strict: the same scenarios and assertions. Their lasting client keeps no open state, as NFS 3 kept none. |
| `set_id` | Stricter. A link that had to work must now be refused, and three others must work. |
| `handle_on_a_dead_mount.py` | As strict. It waits until the watchdog has gone too, which is when the bug shows. |
| Freed files in `removing.rs`, `retrying.rs` and `names.rs` | The same assertions, but **only for holders that no node sees.** `what_a_job_holds_of_a_tree_…` plays an ordinary holder, and found [a wrong errno](../bugs/calls-went-by-a-removed-directorys-dentry.md#what-is-left). |
| The commits of a database (102 to 200) and of a ring's write (0 to 1) | Still exact counts, but of a higher cost. The database's test has gained a death. |
| "Execute beside a write" | **Weaker:** it lacked the plain write. That is played again, and a new node reads it. |
| The crowds' rest | 10 s gave more time to settle. The two older tests lose their rack after 8 s again. |
| The simulated kernel's `EACCES` | **Weaker** than the real node. Now only the read itself may say it. |

These changed between `f300ff80` and `dff180a9`. The others of that span only became stricter, or were tidied.

| Test | Verdict |
|---|---|
| Those of lost writes, now with `Rig::buffering` | As strict. They ask for the old default, since the new one leaves nothing to lose. |
| Two in `losses.rs` that touch the file during a takeover | As strict. It now takes that to leave a write in doubt. |
| `one_member_that_a_successor_cannot_call_…` | It demanded a bug. Its replacement has the same 12 s, for a closed port. Behind a link that is cut both ways a successor now waits. |
| `a_lost_read_is_reported_though_much_else_…` | A guard in place of a known race. It is played only with its new pause of a second. |
| `promtool_accepts_the_metrics_…`, `freeze_a_volume_with_damaged_data` | As strict. No older frozen volume has changed. |

Of later changes, up to `49e7e455`, only the lines that replaced older ones were read.

| Test | Verdict |
|---|---|
| An SMB client's unflushed write; the simulator's storms | Stricter. With `--rejoin`, a storm still excuses a node that was on the smaller side of however short a cut. |
| A sync beside a dead mapper, in `torture` and the simulator | **Weaker, by decision:** it may say `EIO`, in place of confirming lost stores. `torture` allows that only after the partner's crash, but counts it as kept. |
| Two new tests of stores to space that was set aside, in `thin_and_full.rs` | Removed again. Why was not looked into. |

## Checkers that excused

| Checker | Now |
|---|---|
| `torture`'s times and rate | It reports a lost change of 1 s, a bystander's wait of 0.1 s, and with `--top-up` a missed rate. They fail a run with `--top-up`. Any other says `FELL SHORT` and exits with 0, since the short runs share a busy machine. The old limits fail every run. |
| Its second try after `EINTR` | Gone. |
| Its scripts | A verdict counts though a node dies just after it. Those that have had no turn go first: a run at a load of 450 had failed by never drawing one. |
| `tests/promises` | It has the promised times, charges R4 with the errors at a takeover, and takes a reader who goes on for a witness. `sums` is no longer charged with its own deleted files. No run has yet been seen to reach those last two rules. |
| The same, new | A minute of `rejoin` on `f300ff80` had six such `EIO`s. It also showed that each fresh mount keeps what it deletes for a minute, after a node with `--rejoin` has died for good. |
| The simulator | It says how many seeds met each known issue: 43% met some case that it does not judge. Six of the eight kinds occurred, and the other two take `--kills`, so none was deleted. |
| The fuzzer | A bad sum must be in a file that `fsck --data` names. |
| The race of truncates, and the snapshot with a slow journal | The first names its symptom, and the second compares the disk. |

Left as they were: `torture` lets no hung controller hold a write. The model has no watchdog that drops pages. The absent name that no program learns of is not judged. Known races fail no run.
No test repairs shared blocks with a little room.

## Fresh seeds with `--syscalls`

Of 30,000 from 12000000, on the nodes of `4438d1de`, 17 failed. Of 10,000 from 12002000, on later code with the first row's fix, 2 did.

| Seeds | What failed | Why |
|---|---|---|
| 12004061 and 13 more | A rename said `ENOTEMPTY`. | [Caused by a fix, and fixed](../bugs/a-rename-to-its-own-name-said-enotempty.md). |
| 12001218 | An asynchronous read found an old end on a paused and fenced node. | It sent no request. The real node holds such a read up (`tests/coherence/silent_kernel.rs`), and the model does not. |
| 12014080 | A load got `SIGBUS` 3 µs after a read had seen the longer file. | The extender's node had died. [Known, and open](../bugs/killed-extension-is-announced-late.md). |
| 12012919; later 12006829 | A rename between like names said `ESTALE`. | The first was sent back twice, first before its own request. The second was not traced. [Two later seeds like them](../bugs/a-renames-source-was-taken-for-its-target.md#two-more-ways-to-be-sent-back-twice) were, and are fixed. |
| Later 12009313 | A walk said a false `EACCES`, after the disk had been away for 2.3 s. | The kernel had forgotten a directory, made its inode anew, and discarded the attributes of both the lookup and the check. So it presumably judged by a blank mode. [Fixed](../bugs/the-watchdog-left-a-new-inode-blank.md). |

## Older failures that have no explanation

No old seed was run again on its own commit.

| Failure | What was learnt |
|---|---|
| Two answers on fenced nodes, on `2f6aee4f` | Its history is lost. [An unlock](../bugs/a-fenced-node-answered-an-unlock.md) failed a later hour in the same way, and is a second likely cause. |
| A `splice` that ended early, searches that gave up, and seeds that never repeated | None of those kinds came in these 40,000 seeds, which had neither `stalls` nor `--kills`. |
| [A recovery that was seen late](../bugs/torture-saw-a-recovery-late.md) | Of 1,090 runs of `status` on 64 nodes and a starved machine, the slowest took 5.0 s, and the slowest start alone 4.8 s. That points at the test's own `fork`, and proves nothing. |
| A killed job's `close` of 2.2 s | 82 killed jobs each ended within a second, though not beside 128 writers. |
| The model against the real kernel | On Linux 6.18, 8 of the programs 1200 to 3199 differ. In three the kernel gives a failed write-back's own errno for the model's `EIO`. In three it lists a directory without a request. In two it sends other requests after an `ESTALE`. Not mended. |
| The rehearsal on tmpfs, and POV-Ray | The first passed its one run at a load of 430. The second was not run. |
