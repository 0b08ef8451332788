# Upgrades and the operator's tools at `23b594c7`

A tester (a model) that wrote none of the code had 50 minutes, release builds of `23b594c7` ("new") and `13624fb9` ("old"), Linux 7.3, two cores of a busy machine, and clusters of up to five nodes.
Allmend's own snapshots and volumes of several LUNs were left out.

**The upgrade held. But for a minute after a fence, closed files that were deleted can push out the whole trash.** Find 2 was predicted from the code, and the others were traced from it. No run under random faults showed any.

## Finds

Each has a control that passes. The causes are from reading. In each, a job needs room that only deleted, closed files take.

| | What a user sees | Promise | How often | The old release |
|---|---|---|---|---|
| 1 | A file is removed from a quota, and the remover's node with `--rejoin` is killed within a second. Writes say `EDQUOT` for 60 to 65 s, though the successor is back. | O43, F1 | 5 of 5 | The same |
| 2 | A node is unmounted while it frees a large file. Writes on another say `EDQUOT` for about a second. | The manual: such a call waits | 4 of 4 on a disk of 5 ms, and 0 of 2 at 2 ms | Not tried |
| 3 | 250 MiB are removed just before their writer's node is killed, or by another node 11 s after it was killed or paused for 1 s. A job writes 200 MiB, and 96 to 100 of the trash's 100 files are gone. | O20 | 11 of 11 | It keeps the trash on a volume, and loses it on a thin disk. |
| 4 | The same without `--rejoin` costs 5 to 13 files. `df` does pass 99% for a moment. | O20 | 4 of 7 | Not tried |
| 5 | With the first fix of 3, the job waits for 50 to 63 s. If the killed node is reloaded twice meanwhile, it waits for over 100 s, and 17 files still go. | B7, O20 | 2 of 2 | |

| | Cause | What would end it |
|---|---|---|
| 1 | `Orphans::inherit` takes every orphan of an adopted ledger to have been open. | As for 3. |
| 2 | Since `3eba8d93` a leaver frees for only a second, and a quota's poll hurries only the orphans of members. | The poll waits for the adoption. |
| 3 | As for 1, and a dead node's cached lock counts as a pin. Since `08fb120c` the trash goes before such files. | A death counts no longer once its successor has said what it holds. |
| 4 | `make_room_unasked` counts an orphan in a ledger without an owner as used. | It pauses after any member has gone. |
| 5 | Not traced. A successor may begin the minute anew, and knows no spared blocks until its first sweep. | As for 3. |

With `89457001`, find 2 did not show in one run. With a developer's build of `da42d237`, find 1 was a wait of 63 s, and find 3 became find 5.

## What held

| What | Result |
|---|---|
| Four old nodes reloaded in turn by the changelog's steps: a refused `features enable`, the real one, a second reload and a scrub | 2,209 files, 1,001 counts under a lock, a shared log, open deleted files and held locks. No error, and no job's round took over 1 s. `fsck --data` was clean. |
| Four volumes that old nodes and the disk left in a crash under that load; opened by a mount, `fsck`, a repair and `features enable` | Every confirmed file, append and count was right, and every removed file came back from the trash. `features enable` was deferred for absent mounts, as the manual says. |
| An upgrade with `features enable` beside 78 kills, pauses, reloads, reboots, cuts and crashes of the disk | 30,438 calls. One order explained every answer, except in two groups of files, which the checker could not decide. |
| 80 scrubs of a fragmented file with three damaged blocks, while one or two nodes overwrote, filled, punched or extended it | Each named those three, and nothing else. |
| 178 runs of `grow`, `scrub`, `quota set` and `remove`, `rm -r`, `trash restore` and the manual's backup, each with a kill, pause, reload or crash of the disk begun within 0.5 s | All succeeded at the first try. Trees and counts were exact. |
| Holders of deleted files beside a full quota, volume or thin disk, with kills, pauses and reloads | 18,000 reads, and no file was lost. |
| Three pairs of copies of an old, busy disk, with and without the reservations, mounted beside it; one of each put back after an upgrade | All confirmed files were there, and no node was disturbed. |
| 34 repairs of four damaged inodes, with 39 kills of `fsck`, some with a crash of the disk | Every other file was whole, in its place or in `lost+found`. |
| `trash list --json` of 20 random histories with odd names, by either release on either's node; 30 restores | The listings were equal, and no restore replaced a name or missed one that `--since` covered. |
| About 90 settings as people type them | Each was taken as meant, or refused. |

A first run with 41,605 calls is left out: its checker did not know that `FALLOC_FL_ZERO_RANGE` is now refused. One copy of the disk hung without a word, probably since the script forked while its disk was stopped. That did not recur once it no longer did so.

## Leads

- A scrub's second walk, for the checksums, ignores flaws. If a leaf of checksums splits just then, a damaged block may pass as one without a sum. The 80 scrubs did not show it.
- `features enable` does not wait for an old mount whose node `fsck` has recovered. It went ahead 7 s after one; a mount that then wakes was not tried.
- `check-config` passes values that the mount then refuses, such as one with a comment after it. `--cache-size 512` is accepted, though it names no unit.
- The fix of 3 needs one node to spare 1% of the volume, which is 2 TB of the user's.
- Not tried: systemd and the packages, gateways, CHAP, LIO, wrong clocks, unreadable sectors, and other kernels.
