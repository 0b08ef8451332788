# Upgrades and the operator's tools at `0ffce882`

A tester (a model) that wrote none of the code had an hour, release builds of `0ffce882` ("new") and `13624fb9` ("old"), and Linux 7.3. It had three cores of a machine whose load was 35 to 225, and clusters of one to four nodes.
Snapshots and volumes of several LUNs were left out.

**An upgrade can let a barred job go on and lose data.** Finds 1 to 3 were predicted from what a successor reads of an old node's tables. No run under random faults showed any of them but find 7.

## Finds

Each program is in [`tests/known-bugs`](../../tests/known-bugs/README.md), and has a control that passes. Those that need the old release take it from `ALLMEND_BEFORE`. They show their bugs with `e0fb3075` too, which is the default.

| | What a user sees | Promise | How often | Program |
|---|---|---|---|---|
| 1 | An old node is killed, and bars a job. After the upgrade, the job's script publishes a frame of zeros, or its background step overwrites what the lock's next holder has saved. | R2, B1 | 2 of 2 each | `bytes/upgrade_lifts_a_bar.py` |
| 2 | After the upgrade and `umount -f`, a job that has mapped a file under the old release is not killed, and loads old bytes. | B9, C5 | 3 of 3 | `bytes/upgraded_mapping_stays_old.py` |
| 3 | The reload of the last old node fails the reads of a log that another node appends to, with `EPERM`. | R6 | 4 of 4 | `bytes/reload_fails_reads.py last` |
| 4 | So does a reload of three new nodes of four at once. | R6 | 3 of 5, and 46 reads in ten more | `bytes/reload_fails_reads.py together` |
| 5 | Files that are held with `O_PATH` are freed if they are removed just before or during their holder's reload. The old release does it too. | R4, R6 | 57 and 63 of 200 | [fixed](../bugs/a-reload-freed-files-that-were-only-held.md) |
| 6 | A lone node's takeover under another `--name` takes 10 s, and kills the holders of locks. | R6, R16 | 3 of 3 | `hangs/lone_node_is_renamed.py` |
| 7 | A mount that the new release has begun says `ENODEV` to shared mappings for reading, once it has gone back to the old. | O10, R6 | 3 of 3 | `bytes/going_back_refuses_mappings.py` |
| 8 | The manual's `rsync` to replace a wrong file skips a damaged one, and exits with 0. | The manual | 2 of 2 | `damage/restore_skips_a_damaged_file.py` |
| 9 | `check-config` passes a name that is given twice, and a setting after a closing quote. The parser of systemd 252 drops the volume's ID in both. | Its help | Always | `names/config_drops_a_setting.py` |

| | Cause | What would end it |
|---|---|---|
| 1 | `List` in `rejoin/jobs/list.rs` reads the old note with `serde(default)`, and drops its `groups`, `debts` and `marked`. | Kill the jobs of an older list before serving, or refuse the upgrade while it has any. |
| 2 | An old node writes no annex, so `Succession::times_of` gives zero. `end_mappers` then takes every id for one that was used again. | The first new node gives each such descriptor a time. |
| 3 | An old node writes no `Note::LockHolders`, so its successor has no predecessor to ask about. No new member can testify, and `files_abandoned` takes that for "any file". | Name the predecessor by the header's `BeatNode`. |
| 4 | `Abandoned::has_lost_another` counts any other node's orderly leave as a lost extender. | Have a leaver hand on the files that it has abandoned. |
| 5 | `ask_one` in `held/asking.rs` takes a node that has left to hold nothing, and its trustees know only the files that it had opened. | A trustee counts as mute while it has a trust. |
| 6 | The view's mark is a hash of the name, so the successor waits out its own. It then takes a fresh slot, which `Cluster::admissions` counts twice. | Name the mount by its last node, and leave the successor's slot out of the count. |
| 7 | That mount has not agreed to `DIRECT_IO_ALLOW_MMAP`, and the old release opens every file with `DIRECT_IO`. | Give such a mount a layout that the old release refuses. |
| 8 | A damaged file has the size and the time of its backup. | Add `--ignore-times`. |
| 9 | `check` keeps no set of names, and `Value::after` lets text follow a quote. | Refuse both. |

## What held

| What | Result |
|---|---|
| Jobs that compare each answer with a local file system, publish, append, count under locks and hold locks; old and new reloaded back and forth | 22,436 calls and 32 reloads, with no error |
| The same beside 40 kills, fences and long pauses, 20 of them in a reload | 25,711 calls. No wrong byte, and no holder went on after another had its lock. Holders were killed or barred, and five changes said `EIO`, as the manual allows. Three shared mappings said `ENODEV`, as in find 7. |
| An upgrade beside 19 kills and fences and 10 crashes of the disk, with `features enable` and 11 scrubs under load | 42,295 calls, and no wrong answer. Four of 31 reloads did not start, and the running node went on; the disk's crashes may explain that. |
| An old volume with a quota, a trash and 9 bad sectors, after a crash of all nodes and the disk | The new release mounted it, and its files, `features enable`, `scrub` and `fsck --data` were right. So it was after the three runs above. The old release then refused each. |
| Four new nodes, all reloaded at once, 12 times | 12,096 calls, with no error |
| 22 runs of `grow`, 23 of `scrub` and 84 refused ones of `fsck`, beside kills, pauses, reloads and restarts of the disk | 59,556 calls, and no false damage. Calls on one node waited 11 s after a fence, while the disk took 7 s to restart. |
| The old or the new node, or both, killed or stopped at three stages of an upgrade | 59 tries. The mount lived, sizes were right, and no holder outlived its lock. |
| Mappings of three kinds, locks of three kinds, unlinked files, a listing, a working directory and a running program, through upgrades, going back, second mounts and kills; also with `--oldest-kernel` | 27 steps. Only a removed file said `ESTALE`, in two runs; find 5 was traced from the first. |
| Appends of 1 MiB and of 600 segments beside 85 reloads; SQLite in WAL mode beside 6 | None was torn, doubled or lost. |
| 8,000 open files, a kill of the old node, and the upgrade at once | Every size was right. |
| Old mounts with seven sets of options; a directory of `allmend up` | All went on. No option, default or variable of the old help is gone. |
| New tools on old nodes: `quota`, `trash`, `scrub`, `top`, `grow`, `fence`, a remount | All worked, and `features enable` named the old nodes. An old `trash restore` on a new node calls its refusal of several versions "interrupted". |
| The manual's backup and restore, of 433 files with ACLs, attributes, holes and links; a copy of the disk, mounted `--read-only`; `check-disk` on that copy and on the original | No difference, and no node was disturbed. |
| Five damaged blocks, read by `cat`, `cp`, `tar`, `sendfile` and `rsync` | Each failed. `dd conv=noerror` lost just that block, and `scrub` and `fsck` named the files. |
| `check-config` on 25 variants of the example; `check-node` | As expected. It passes a value that is not UTF-8, for which systemd refuses the file. |

## Leads

- The zero of find 2 also reaches `process_if_same` and `starter_of_exiting`. So the script of a step that is exiting at a takeover may be spared, if the step has opened its file under the old release.
- By the cause of find 4, any node's unmount during another's reload should fail reads too. By that of find 6, so should a changed host name cost a lone node's locks.
- After going back as in find 7, an old node serves descriptors that use the page cache. That may show zeros past a file's end, though 420,000 reads beside 600 appends showed none. Those appends took about 80 ms each.
- `features enable` does not wait for an old mount whose node is fenced and whose successor has yet to join. That mount should then die.
- Not tried: more than four nodes, the packages and systemd itself, gateways, CHAP files, LIO, `fsck --repair`, and other kernels.

## Since

Finds [1](../bugs/an-upgrade-forgot-barred-jobs.md), [3 and 4](../bugs/a-reload-failed-reads-of-a-growing-log.md), [6](../bugs/a-lone-node-lost-its-locks-under-a-new-name.md), [7](../bugs/going-back-refused-mappings.md), [8](../bugs/the-manuals-restore-did-nothing.md) and [9](../bugs/the-operators-files-were-misread.md#a-setting-that-is-glued-to-the-line-before) are fixed, and their programs have given way to tests in Rust, but for that of 8.
