# The fixes of the trash and of the gateways, at 2e2ccc74

A tester (a model) read both batches of fixes, and tried the release build beside that of ddb0f336, which has neither.
The reproducers are in `tests/known-bugs/trash_gateways` at 1c3d4f77. [The first four](../bugs/unreadable-records-blocked-the-trash.md) and [the fifth](../bugs/a-vetoed-folder-crashed-samba.md) have since been fixed.

## Finds

**The fixes have brought in all five.** None loses data. Each showed in every run, at least two, and not in its control.

| | What a user sees | At ddb0f336 | Cause | Reproducer |
|---|---|---|---|---|
| 1 | The trash's only file has an unreadable inode, and the volume fills. A removal of 490 MiB in the tree frees nothing, and a call at its quota then waits for ever. A removal outside the tree ends that. | freed at once | The record now stays, so `look_whether_empty` never finds the trash empty. The new record needs a block, and its filing gets `NoSpace`. That is no damage, so the file still counts as about to be freed, and `Verdict::Freeing` has no clock any more. | `full_volume_stays_full.py inode` |
| 2 | The bin of a node that has left is unreadable, and the volume fills. A removal frees nothing, and the next says `EIO`, as do writes. So does `quota set` on any new directory, full volume or not. | freed at once, and `quota set` works | A gap keeps `has_no_room_for_trash` false. The filing then takes the other bin's error for damage of its own. | `full_volume_stays_full.py bin` |
| 3 | The 128 oldest files of a trash have unreadable inodes, which takes one bad run of about 512 KiB. A write gets `ENOSPC`, though sound files in the trash hold 70% of the volume. | with 300 such inodes, room after 100 s | Their records stay, and `batch_from` reads only the first 128 of a tree in a bin. By the code, `--keep` is stuck there too. | `bad_inodes_stop_expiry.py` |
| 4 | A tree has a quota, and one inode in its trash is unreadable. After `trash disable`, `trash enable` never returns. | returns after 10 s | `finish_emptying` loops until no record is left, and `expire` hides the error. | `enable_never_returns.py` |
| 5 | With `delete veto files`, `smbd` crashes when a client removes a folder that holds `.AppleDouble/.Parent`. The client is cut off, and the folder stays. | removed | The module's `accompanies` allows only the folder's own entries. A deeper one gets `EBUSY`, and Samba asserts (`close.c:1335`). It does so on a local disk too. | `vetoed_folder_crashes_samba.py` |

The first three break "the trash never causes `EDQUOT` or `ENOSPC`". The first two need a record that takes a new block; here that was the slot's first bin.
"For ever" means that the call was ended after 25 or 40 s, and that the code gives it no end.

**A rule for 1 to 4.** A record that cannot be expired must count as absent wherever the question is whether the trash has anything to give, and expiry must read on past it. A filing that fails for any reason must stop counting as about to free its file.

## What held

| Trial | Outcome |
|---|---|
| Three NFS and three SMB clients save, rename and delete, and read a file that a job keeps replacing. Another node checks each change. 14 runs, with 301 reloads and 358 kills of the gateway's node. | 21,320 rounds over NFS and 15,887 over SMB, with no error and no wrong state. But see the first lead. |
| NFS handles of a file with two names, of which one is removed or replaced in 24 ways. Moved and restored directories, links, FIFOs, files made with mode 0444. | All right. |
| SMB renames by case, twice by one handle and of directories. Links, streams and resource forks. | All right. |
| Six writers churn a volume that its trash keeps full, three of them within a quota, while a fourth tree's settings keep changing. One node is paused, reloaded and killed. Once more with a node of the previous release as the first member. | 5,121 files and 5,440 commands. No `ENOSPC` or `EDQUOT`, no wait over 3.5 s, and a clean `fsck`. But see the second lead. |
| Removals, writes and commands at a quota on a full thin disk. | Nothing waited. |
| A repair of three nested quotas and a trash, with each of six directories corrupt in turn. | Each was clean, also after a restore. With an unreadable inode, the repair stopped and said why. |

## The second reading of altered tests

None is looser without cause.

| Test | Change | As strict? |
|---|---|---|
| `an_nfs_client_can_neither_change_nor_link_a_set_id_program` | After the truncate has cleared the set-ID bits, the link that must fail is a stranger's, and no longer the artist's. | Changed with cause. The artist may write that file, so Linux allows his link, and the old assertion demanded a false refusal. His link of the set-ID program must still fail. The directory is open to all, and a `stat` shows that the stranger's client works. |
| `its_owner_can`, `he_can_delete_a_file_whose_old_version_he_has_open` | No longer expected to fail. | Stricter. |
| `two_nfs_servers_that_start_together_have_different_epochs`, `a_ganesha_that_reads_no_acls_is_not_started` | The starter is given a module. | The same. The second still demands the words about ACLs. |
| The rest of `workstations::gateways`, and `clients.py` | The servers load their modules. Two methods are split off. | The same. |
| `crates/fs/tests/fs`: `owners/permissions.rs`, `quotas/labels.rs`, `trash/space.rs` | One new test each. | The old ones are untouched. |
| `crates/fs/tests/fs`: `rig.rs`, `main.rs`, `quotas/mod.rs`, `trash/mod.rs` | New helpers and modules. | The same. |
| `the_files_and_pages_that_have_no_name_are_checked`, `a_flipped_bit_or_an_unreadable_sector_of_any_kind_is_found_by_both_tools` | 5 simulated seconds pass between `enable_trash` and the removal. | The same. No assertion has changed. That call returns before the tree is labelled, while the command waits. |

## Leads

- In the first run through reloads and kills, one of seven threads had not ended 20 s after the load did. It was a client at the start of a round, or the publishing job. That run took no stacks, and 13 more did not show it.
- Beside the previous release, two jobs on the node that was paused for 3 s got one error each, `EIO` and `ENOENT`. With only new nodes none did. It was seen once, and not followed up.
- An SMB delete of a file that was replaced says `ACCESS_DENIED` if the old version has another name. The new one is spared. The manual says that such a delete succeeds.
- Samba's `recycle` keeps every version although `versions` is off, at ddb0f336 too. Its removal of the older one seems to be refused.
- A repair of a corrupt root directory leaves the volume with no quota and no trash. It was not compared with ddb0f336.
- Not tried: repairs of full ledgers, a node whose own counters are unreadable, and Samba 4.22.
