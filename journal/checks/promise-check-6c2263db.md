# The promises, checked on 6c2263db

[`check.py`](../../tests/promises) made 3,804,473 calls beside 1,498 faults, in the 69 rounds of [the last check](promise-check-da52e03c.md), with the same arguments and seeds.
Of the 171 [promises](../../tests/promises/list.md), **36 are broken, 128 held, and 7 were not checked.** Last time 46 were broken.

No kind of violation is new. No round lost or damaged confirmed data, and no node panicked. An aimed test still loses synced data, by a read into a mapping.

It ran on Linux 7.3 and 32 cores, eight or nine rounds at a time beside the test suite and `torture`, at a load of 173 to 595. `farm` and `prompt` followed one at a time, still beside `torture`. `confirmed` ran after that had ended.

## What clients got

The rows are those of the last check, which links each to its cause. The figures count violations.

| | | Then | Now | Promises that it broke now |
|--:|---|--:|--:|---|
| 1 | On a disk that garbles reads, a punch or a zeroing stores a wrong bit in the block at its edge, for good. | 8 | 0 |  |
| 2 | A replaced file says `ESTALE` to a job that held it through a takeover, while another node was taken over too. | 1 | 0 |  |
| 3 | The same for an unlinked file, while another node was mounted afresh. | 4 | 1 | F1, F8, R4 |
| 4 | On an array that refuses resets, the first mount after a crash of all has not come after 60 s. | 2 | 0 |  |
| 5 | On a disk that garbles reads, a file has wrong bytes just after a crash of all nodes. | 1 | 0 |  |
| 6 | The metrics have the path of each quota's tree. | 2 | 2 |  |
| 7 | On a mount that is dead or leaving, the handle of a file that exists says `ESTALE`. | 7 | 98 | B10, F2, N13 |
| 8 | Over 1% of the jobs that meet a takeover are barred: 126 of 1,422, or 9%. Counted by rounds. | 5 | 5 | R8 |
| 9 | An append of over 256 segments leaves only its first requests in the file. | 22 | 22 | B2, C13, C16, F7, R3 |
| 10 | `check-disk` passes, and `mkfs` formats, an array that refuses a session's name to other addresses. | 8 | 12 | O1, O11 |
| 11 | The offset after an `O_APPEND` write is not that write's end. | 1,868 | 2,708 | C13 |
| 12 | In a directory that another node moves, `getcwd` says `ENOENT`, or gives the old path. | 17 | 16 | F1, R4, N4 |
| 13 | A killed client lives on for over 1.5 s. | 10 | 7 | F7, R1 |
| 14 | `fchmod` through an old descriptor goes by the old owner on a silent or dead node, and is refused. | 17 | 23 | B9, B10, C10, F2, F3, F5, X3 |
| 15 | `flock` on a directory excludes nobody on another node. | 8 | 8 | N6 |
| 16 | An open FIFO that another node has removed cannot be changed. | 8 | 8 | F1, N3 |
| 17 | A `rename` of one name of a file onto another is refused. | 8 | 8 | N9 |

## The count

| | Promises |
|---|---|
| Broken in the rounds | The 24 above. |
| Broken in [`tests/known-bugs/run`](../../tests/known-bugs) | B1, C7 and D3 by `read_during_a_stall.py`, and D14 by `damage_after_a_crash.py`. The same five of its 16 cases show their bug, and no guard failed. |
| Charged by hand | F20, for row 3. Seven more did not show, but nothing has mended them: B6, B7, B11 and F6 for row 4; C9 for the old path of row 12; N21 for [an overlay](../bugs/an-overlay-was-contradicted.md); and D17, since a block with an unknown sum is read unchecked. |
| Not checked | B14, P20, P24, O5, O8, O9, O23, as before. `farm` has 64 nodes, but made under 4,000 calls a second. |
| Held | All others, as far as the checker reaches. 36 of them had under ten observations. |

The runs of `torture` are in none of these counts.

## What differs from the last check

- **The punch is mended** (row 1). The aimed test that had left 36 of 300 blocks wrong leaves none, nor does its control. Both garbled rounds pass.
  So B3, C2, C4, D5, A1, A2, A3 and N8 count as held again. Row 5 did not come back, but its cause was never proven.
- **Row 2 did not come back** after its fix. It had shown only once in each of two checks, so that alone is weak evidence.
- **X9 holds only because it was reworded.** The metrics are the same, and the trial still reports row 6. It keeps two offending lines each time, and those were a quota's.
- O15 counts as held because row 12, which says nothing about scrubs, did not happen in their round.
- **Row 7 rose** because one mount was asked while it was leaving, in the round with seed 7300. The three examples that the judge printed of its 91 all fall in the second that this took.

## The checker's own mistakes

- **y:** `heirs` waited in vain for a fence, and its teardown killed a client, which the judge reported. The node that it meant to pause answered 1,700 calls meanwhile.
  By reading, the signal went to a dead predecessor that had not been reaped, which the last correction did not rule out. `heirs` and `prompt` now skip such a process, and a second reader has checked that.
  `heirs` was then played once more, and showed row 3. The first round is in no count.
- **z,** as last time: `fsck --data` found 19 damaged blocks at the end of `sums`. The scene had flipped 21, mended two, and deleted their files just before the crash. The eleven offsets in the record are all among those flipped. D15 counts as held.

## A second reading of the changes since da52e03c

It found no wrong answer and no hang in `crates`, where each changed test is new or stricter. Three things are left, all by reading:

- A partial write or an append to a block with an unknown sum still reads that block once, and gives the result a sum (`put_in_buffer`). So a bit that flips on that read is stored.
- `read_until_agreed` reports damage without asking whether its lock is void. That takes 16 reads which all differ.
- A search of the trash now holds up to 25 MiB of pages, which `RECORDS_IN_JOBS_MAX` does not count, and any user can start many. Reading the bins side by side has no test of its own.

**`torture --rejoin --trash` is not as strict as it was.** At 64 nodes a restore on node 0 took over 45 s, and the restore was moved to node 1 with the same limit.
It now crosses nodes, which is new. But it meets a lighter load, and no longer follows a removal on its own node. The first run stays a failure.

The reason for the move is sound. In nine samples of the next run, 170 to 363 of the 384 threads that check and clear jobs on node 0 were waiting for a directory's lock in the kernel.
A part of the wait is the product's, though. Whatever it restores, the command begins with a `setxattr` on the mount's root, which takes that lock exclusively.
Even on node 1, restores spent up to 2 s there, 3 s in a lookup, and 14 s in the node. That was at a load of up to 600, and three jobs were restored in those 75 s.
The threads that wait are also those that start jobs, so far fewer than 384 were running. A run that restores nothing would pass.

**The changed check of [an old volume](a-new-user-at-da52e03c.md)** is the same for confirmed data, and stricter for overwrites. Of a new, unconfirmed file it allows any prefix, where an empty file was all that the failure called for.
No logged case used that slack: all 18 were empty or unchanged.

## Every run

The last check has the whole arguments. The load is the machine's at the start and the end. In a round marked †, some mounts had to do without fanotify, whose 128 groups all runs shared.

| Scene | Seed | Calls | Load | Outcome |
|---|--:|--:|--:|---|
| `bad-recovery` | 1000 | 125,707 | 213 to 208 | fails: 11 † |
| `bad-sectors` | 1000 | 128,571 | 291 to 261 | fails: 11 |
| `barred-sessions` | 8003 | 17,641 | 196 to 256 | passes † |
| `bypass` | 5200 | 27,186 | 253 to 285 | passes |
| `confirmed` | 5200 | 9,011 | 100 to 15 | passes |
| `corrupt` | 1000 | 87,456 | 253 to 286 | fails: 11 |
| `cramped` | 4400 | 10,801 | 216 to 196 | passes † |
| `cut-appends` | 5200 | 4,864 | 286 to 252 | fails: 9 |
| `databases` | 5200 | 6,809 | 196 to 257 | passes † |
| `edges` | 8000 | 15,969 | 595 to 540 | fails: 6 |
| `farm` | 8005 | 112,802 | 206 to 164 | passes |
| `features` | 5200 | 72,304 | 173 to 592 | passes |
| `fine-print` | 4500 | 56,723 | 214 to 215 | fails: 15, 16, 17 † |
| `full-trash` | 7202 | 15,197 | 173 to 595 | passes |
| `full` | 1000 | 31,377 | 372 to 216 | passes |
| `garbled-often` | 7402 | 6,288 | 285 to 252 | passes |
| `garbled` | 7400 | 6,412 | 202 to 253 | passes |
| `heirs` | 8001 | 9,664 | 574 to 468 | not set: y |
| `heirs` | 8001 | 14,217 | 216 to 208 | fails: 3 † |
| `held-writes` | 4120 | 7,214 | 468 to 349 | passes |
| `large` | 6500 | 7,815 | 214 to 221 | passes |
| `limits` | 4500 | 8,845 | 252 to 206 | passes |
| `lio-reboots` | 5200 | 6,290 | 221 to 220 | passes |
| `lost-disk` | 1000 | 19,082 | 291 to 261 | passes |
| `model` | 4101 | 7,588 | 500 to 372 | passes |
| `no-resets` | 1000 | 67,846 | 267 to 291 | fails: 11 |
| `operator` | 1000 | 77,414 | 256 to 289 | fails: 11 |
| `prompt` | 8006 | 5,265 | 164 to 147 | passes |
| `quotas` | 6100 | 73,459 | 227 to 222 | fails: 11 |
| `racks` | 8002 | 9,589 | 216 to 213 | passes |
| `recoverer` | 1000 | 69,526 | 267 to 291 | fails: 11 |
| `refused` | 1000 | 40,823 | 287 to 276 | passes |
| `rejoin` | 6001 | 267,381 | 574 to 418 | fails: 8, 11 |
| `rejoin` | 6003 | 32,393 | 261 to 208 | passes |
| `rejoin` | 6004 | 239,439 | 438 to 243 | fails: 8 |
| `rejoin` | 6010 | 292,083 | 173 to 500 | fails: 8, 11, 12, 13 |
| `rejoin` | 6011 | 150,326 | 173 to 574 | fails: 8, 9, 13 |
| `rejoin` | 6012 | 208,099 | 173 to 583 | fails: 11 |
| `rejoin` | 6030 | 239,950 | 220 to 287 | fails: 8, 11 |
| `rejoin` | 7301 | 68,319 | 403 to 214 | fails: 7 † |
| `rejoin` | 7304 | 74,466 | 303 to 216 | passes |
| `repairs` | 4500 | 6,036 | 286 to 252 | passes |
| `replay` | 1000 | 21,769 | 437 to 214 | passes |
| `salvage` | 4500 | 5,629 | 261 to 208 | passes |
| `scrubbed-model` | 7401 | 7,972 | 540 to 403 | passes |
| `scrubs` | 6200 | 83,454 | 213 to 267 | fails: 11 |
| `secrets` | 4500 | 5,690 | 276 to 216 | passes |
| `sectors` | 4500 | 5,799 | 276 to 216 | passes |
| `silent` | 5200 | 27,758 | 173 to 476 | passes |
| `slow` | 1000 | 93,431 | 227 to 202 | fails: 11, 12 † |
| `spares` | 8007 | 4,708 | 286 to 276 | passes |
| `sums` | 7101 | 10,099 | 215 to 267 | fails: z |
| `thin-crash` | 8008 | 13,406 | 222 to 253 | passes |
| `thin` | 1000 | 22,092 | 285 to 252 | passes |
| `trash` | 7200 | 84,124 | 216 to 196 | fails: 11 |
| `trash` | 7201 | 14,916 | 583 to 438 | passes |
| `twin` | 4501 | 6,669 | 418 to 261 | passes |
| `unseen` | 1000 | 87,951 | 325 to 216 | fails: 9, 11, 14 |
| `upgrade` | 4300 | 53,681 | 592 to 437 | passes |
| `upkeep` | 1000 | 59,354 | 173 to 552 | passes |
| `weak-preemption` | 5200 | 6,865 | 437 to 325 | passes |
| `whole` | 1000 | 11,911 | 257 to 286 | passes |
| `wrong-disk` | 5200 | 4,957 | 252 to 212 | fails: 10 |
| none | 1040 | 130,242 | 173 to 574 | fails: 9, 11, 12, 13, 14 |
| none | 6300 | 11,878 | 243 to 227 | passes |
| none | 6400 | 100,920 | 261 to 227 | fails: 12 |
| none | 7000 | 53,638 | 208 to 253 | passes |
| none | 7300 | 40,070 | 253 to 286 | fails: 7 |
| none | 7302 | 57,213 | 476 to 303 | passes |
| none | 7303 | 49,694 | 349 to 213 | passes |
