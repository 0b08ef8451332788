# Upgrades and the operator's tools at `2d18e68b`

A tester (a model) that wrote none of the code had an hour, release builds of `2d18e68b` ("new") and `13624fb9` ("old"), Linux 7.3, three cores of a busy machine, and one to five nodes.

**The manual's backup from a snapshot can get every node of the original killed.** Finds 1 to 4 were predicted from the code, and find 5 was [an earlier lead](upgrades-and-tools-at-0ffce882.md#leads). No run under random faults showed any.

## Finds

Each has a control that passes. The causes are from reading.

| | What a user sees | Promise | How often |
|---|---|---|---|
| 1 | A snapshot of the LUN is mounted, or checked by `fsck`. Later the original's disk stalls for 2 s, and all its nodes are killed. So is a job with a writable mapping. A pause of 1 s does it to one node. | The manual: a snapshot disturbs no node, and a stall fences none | 4 of 4 |
| 2 | On a thin disk whose storage is under half in use, scratch files that come and go delete the trash: 64 and 96 files of 100. | O20 | 2 of 2 |
| 3 | A folder is moved within a tree that `quota set` or `trash enable` is labelling. Unrelated renames of directories wait on every node, and moves of files on the mover's: 50 s for 96,000 files on a disk of 2 ms. The mover's reload is refused. | O15, B7 | 3 of 3 |
| 4 | A scrub holds a sound, fragmented file that is being overwritten for 2.3 s at a time, again and again. | The manual: jobs hardly wait | 4 of 4 |
| 5 | `features enable` overlooks an old mount whose node is fenced and not yet back. Its calls then wait, and its supervisor answers no reload. | O10, R1 | 5 of 5 |

| | Cause | What would end it |
|---|---|---|
| 1 | The copy's recoverer sends `notice_of_fence` to the original's watchdogs, whose tokens it has. They set `lost_at` for good, so `end_hung_node` kills at any lapse of the lease from 10 s later. | A lease that is renewed after a notice refutes it. |
| 2 | `give_to_thin_disk` runs at the first refusal. The hurried unmapping of what is already free begins 200 ms later. | The trash goes only once every member has unmapped its free space. |
| 3 | `catch_up_for_rename` labels all below the folder within the rename, which has the cluster's turn and the kernel's mutex. | The rename marks the folder, and leaves the rest to the walk. |
| 4 | With `--rejoin` an overwrite moves its block, so the read without a lock looks damaged. `read_surely` then repeats the step's 2,048 blocks under the lock. | Repeat only the blocks that failed. |
| 5 | `is_outdated` looks only at tenants that are not fenced. | Refuse while an old node that rejoins has just been fenced, and has no successor. |

## What held

| What | Result |
|---|---|
| Seven runs of checked jobs on old and new nodes, reloaded forth and back, beside kills, pauses, cuts and crashes of the disk; with quotas, a trash, a nearly full volume and a thin disk; two with `features enable` under load | 269,000 calls and 380 faults. `fsck --data` was clean each time. Two answers are among the leads. |
| New nodes killed 34 times while old ones kept their directories busy | No wrong answer. 38 changes said `EIO`, as the changelog allows. |
| An old node killed 19 times in its reload | No wrong state. A change of an attribute said `EIO` twice, and a long `writev` barred its job three times. |
| 1,157 pairs of renames that would make a loop, among both releases | One of each pair won. |
| Five volumes that old nodes and the disk left in a crash, amid removals, truncates and a count; opened by a mount, a read-only one, `fsck`, a repair and `features enable` | 4,821 files were whole, or came back from the trash. |
| The old `fsck`, `scrub` and mount on what new nodes had left, receipts included | Clean. |
| Reloads and kills on stand-ins for LIO and FreeBSD | Each mount went on. |
| 279 repairs of one to six damaged blocks, also after a crash and on a full volume | No unreported wrong file. One on the full volume ended with 4 for want of room, as documented. |
| `grow` of a full volume among both releases, and to 1,000 TiB and 1,024 slots | Right. |
| 12 rounds of nested quotas and trashes that came and went beside moves, removals and restores | Counts were exact, and each directory had the right trash. |
| Overwrites, preallocated writes and renames at a quota's limit and on a full volume | All worked. |
| `trash list`, `trash restore` and `scrub` of 100,000 files, each across a reload | They went on. Other calls waited 1 s at most. |

## Leads

- With both releases, one `rename` said `ENOENT` at its node's kill, though no order explains that. The logs were lost, so its node's release is unknown. The old one has such a bug.
- In another such run, one read of 900 kB through a read-only descriptor saw half of a write, with no takeover. The changelog allows that on a new mount, and C11 does not.
- With records of 3,000 trashes, `trash list` waited 22 s after an `rm` of 40,000 files. A reload then took 5.6 s, and its node stopped as "slow to leave". Each filing visits every tree.
- At a quota's limit, a truncate that enlarges a file of 3,000 bytes says `EDQUOT`, against O16.
- By find 1's cause, a node without `--rejoin` should fail calls in a later stall. Three stalls did not show that.
- Whether today's supervisor takes a reload while it has no node was not tried. Nor were `rsync`, the packages, gateways, wrong clocks, or an old `FALLOC_FL_ZERO_RANGE` that a crash has cut short.
