# The list of wrong answers

These are the 46 rows of `docs/known-issues.md` at `e0fb3075` that lose confirmed data, answer wrongly in silence or grant a right, by their lines there,
and five that only the journal had. The choice is model-labelled, from reading.

A row ends in one of three ways. It is **fixed**. Or it is **refused** by default. Or it is **outside**: a proof, which a second reader (a model) [has checked](second-reading-after-e0fb3075.md),
shows that only a change to Linux, Ganesha or Samba, or a power switch, can help. Until then it is **open**.

**The list is not closed.** Line 111 is open, and so are corners of lines 21, 30, 35, 69, 100 and 101. [A second reading](second-reading-of-the-last-rows.md#the-rows) has each, with its lever. "Outside" goes by [these terms](../decisions/what-counts-as-outside.md).
The trials that failed are in the history: `194efe78` for `getcwd`, `fee19383` for line 22 and `97223a39` for line 24.

## io_uring

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| 18 | [a-ring-read-on-from-its-start](../bugs/a-ring-read-on-from-its-start.md) | refused; one corner is outside | A probe turns the guards on. A ring's transfer at offset -1 fails, and so does one at a position in doubt. [The corner](../bugs/a-ring-read-on-from-its-start.md#what-is-left). `exactness::rings::positions`, in the guests. |
| 155 | [a-write-by-a-busy-ring-is-refused](../bugs/a-write-by-a-busy-ring-is-refused.md) | fixed | A probe sees whether the notification waits for the lock. Otherwise no time counts as proof. `an_append_by_a_busy_io_uring_overwrites_nothing_however_late_it_comes`; no kernel at hand lacks the lock. |
| 156 | [a-ring-read-on-from-its-start](../bugs/a-ring-read-on-from-its-start.md) | fixed | The order of a ring's polls tells the rest of a short transfer, which is ended. `short_reads_in_chains_…` and `reads_that_a_takeover_interrupts_…`, in the guests. |

## Shared mappings

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| 16 | [read-into-a-mapping-was-lost](../bugs/read-into-a-mapping-was-lost.md) | refused | Only [`--writable-mappings`](../decisions/writable-mappings.md) allows a dirty page: `coherence::mapping_modes`. With it, Debian's kernels now report the loss too: `exactness::pins`. |
| 17 | [stores-zeroed-a-synced-write](../bugs/stores-zeroed-a-synced-write.md) | refused | It takes a store, so the same refusal and test. |
| 48 | [syncfs-makes-nothing-durable](../bugs/syncfs-makes-nothing-durable.md) | refused | It takes a store, so the same refusal and test. |
| 93 | [a-store-past-the-end-entered-the-file](../bugs/a-store-past-the-end-entered-the-file.md) | refused | It takes a store, so the same refusal and test. |
| 114 | [a-futex-was-woken-on-one-node-only](../bugs/a-futex-was-woken-on-one-node-only.md) | refused | It takes a store, so the same refusal and test. |
| 138 | [a-script-outlived-its-steps-loss](../bugs/a-script-outlived-its-steps-loss.md) | refused | It takes a store, so the same refusal and test. Its other half takes a raised `--confirm-within`. |

## Jobs

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| | [a-barred-scripts-su-went-on](../bugs/a-barred-scripts-su-went-on.md) | fixed | The script is killed. `no_step_outlives_its_scripts_lock`, and `…_in_another_control_group` |

## An overlay's upper layer

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| 107 | [an-overlay-went-by-old-attributes](../bugs/an-overlay-went-by-old-attributes.md) | refused | The kernel [mounts no upper layer](../decisions/no-upper-layers.md) on the volume. `an_upper_layer_on_the_volume_is_refused_with_advice` |
| 140 | [an-overlays-worker-was-not-barred](../bugs/an-overlays-worker-was-not-barred.md) | refused | The kernel [mounts no upper layer](../decisions/no-upper-layers.md) on the volume. `an_upper_layer_on_the_volume_is_refused_with_advice` |
| 160 | [a-rootless-containers-user-was-refused](../bugs/a-rootless-containers-user-was-refused.md) | refused | The kernel [mounts no upper layer](../decisions/no-upper-layers.md) on the volume. `an_upper_layer_on_the_volume_is_refused_with_advice` |

## The kernel answers while its node is away

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| 21 | [pages-stay-behind-a-busy-one](../bugs/pages-stay-behind-a-busy-one.md) | fixed; one corner is open | Linux 6.1 and 6.12 still take notifications. On 7.3 whoever may have mapped the file is killed, by the node or its watchdog: `coherence::forced_unmount`. [The corner](../bugs/pages-stay-behind-a-busy-one.md#what-was-left) is a daemon that has never had the descriptor. |
| 30 | [getcwd-on-a-paused-node-shows-the-old-path](../bugs/getcwd-on-a-paused-node-shows-the-old-path.md) | fixed; outside on a silent node; [the last two corners](../decisions/renames-take-turns.md#the-last-two-corners) await a second reader | [Renames wait, and take turns](../decisions/renames-take-turns.md): `of_two_moves_that_cross_…`, `a_rename_waits_for_a_live_node_…`. [So they do](../decisions/renames-take-turns.md#five-corners) through a reload (`rejoining::paths`), for a node that is slow to be listed and for one that a creator has not heard from (`a_creator_tells_…`). Below a second inode `getcwd` fails for a moment (`a_job_below_a_second_inode_…`). [The proof](../bugs/getcwd-on-a-paused-node-shows-the-old-path.md#why-only-linux-can-end-it-on-a-silent-node) rests on the promise that a pause fails no job. |
| 51 | [lease-outlives-a-hidden-pause](../bugs/lease-outlives-a-hidden-pause.md) | outside | [A power switch](../bugs/lease-outlives-a-hidden-pause.md#why-only-a-power-switch-can-end-it). `stat` and `read` have a lever, which gives up every cache. |
| 91 | [pages-stay-behind-a-busy-one](../bugs/pages-stay-behind-a-busy-one.md) | fixed; dirty pages are refused | Whoever reads the requests drops the pages between them, and a fenced node that does not has them taken from it. `rejoining::pages`. Dirty pages take `--writable-mappings`. |
| 92 | [a-thread-that-runs-late-undoes-news](../bugs/a-thread-that-runs-late-undoes-news.md) | fixed; refused for a mapped file; outside on a silent node, and during truncates that cross, and for a timeout while node and watchdog stand still | A size is lowered under the inode's lock, a truncate waits for an upgrade, and no timeout starts after the lease. A caller outside the node's PID namespace is refused: `root_outside_a_container_changes_no_size_…`. [The proofs](../bugs/a-thread-that-runs-late-undoes-news.md#what-is-left). `a_truncate_waits_for_…`, `a_cut_returns_only_once_…`, `…_a_node_that_is_being_upgraded_…`, `a_lookup_gives_…`, and those of `cache/grants`. |
| 94 | [a-seek-found-the-hidden-end](../bugs/a-seek-found-the-hidden-end.md) | fixed | No size is raised without the lock, and none between two nodes. `nor_on_a_node_that_has_no_read_gate`, `where_no_seek_can_be_waited_for_…`, and the test of line 100. |
| 100 | [a-takeover-of-many-files-was-slow](../bugs/a-takeover-of-many-files-was-slow.md) | fixed; open on a mount that has ended, and for a disowned inode | No end is hidden between two nodes. `a_copy_that_waits_for_a_late_successor_…` looks at the size, and `a_lock_from_the_end_that_waits_…` at the lock. [A mount that has ended](../bugs/a-takeover-of-many-files-was-slow.md#what-is-left) still has the 4 EiB. |
| 101 | [a-false-end-between-two-nodes](../bugs/a-false-end-between-two-nodes.md) | fixed; one corner is outside; open on a node without a gate | A read that has waited at the gate fails if its file may have grown unannounced: `rejoining::ends`, `on_a_paused_and_fenced_node_neither_…`. [The corner](../bugs/a-false-end-between-two-nodes.md#what-is-left) is a thread that stands still before the gate. |
| 154 | [pages-of-a-dead-node](../decisions/pages-of-a-dead-node.md) | outside | [A power switch](../decisions/pages-of-a-dead-node.md#why-only-a-power-switch-can-end-it). |

## Single-user mounts

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| 68 | [append-by-flag-overwrote-appends](../bugs/append-by-flag-overwrote-appends.md) | refused | Such a node [does not mount](../decisions/single-user-mounts.md), and callers outside its PID namespace open nothing. A write in doubt by any other hidden caller fails. `whoever_cannot_mount_is_told_what_to_do_before_the_disk_is_touched`, `a_caller_outside_its_nodes_container_is_refused_and_does_no_harm`, `nor_does_it_in_an_empty_file` |
| 69 | [pages-stay-behind-a-busy-one](../bugs/pages-stay-behind-a-busy-one.md) | refused; one corner is open | A node without `CAP_SYS_ADMIN` or `CAP_SYS_PTRACE` does not mount. `whoever_cannot_mount_is_told_what_to_do_before_the_disk_is_touched`. Nor does one whose kernel has no gate: `a_node_does_not_mount_on_a_kernel_that_has_no_gate_for_reads`. One that finds all groups of fanotify in use still does, since only a setting of the whole machine helps. |
| 70 | [a-users-mount-goes-by-an-old-mode](../bugs/a-users-mount-goes-by-an-old-mode.md) | refused | A node without file handles does not mount, and a check of an inode that is out of reach fails. `whoever_cannot_mount_is_told_what_to_do_before_the_disk_is_touched` |
| 75 | [a-chown-of-nothing-kept-the-set-id-bits](../bugs/a-chown-of-nothing-kept-the-set-id-bits.md) | refused | A node without `CAP_SYS_PTRACE` does not mount. `whoever_cannot_mount_is_told_what_to_do_before_the_disk_is_touched`. The call of a caller that a security module hides [fails](../decisions/single-user-mounts.md#a-single-hidden-caller): `a_hidden_chown_that_names_nobody_…`, `a_strangers_chown_that_names_nobody_…`. |
| | [failed-aio-truncated-appends](../bugs/failed-aio-truncated-appends.md) | refused | As line 68. A hidden caller's truncate fails: `an_untraced_write_from_a_bad_address_cuts_nothing_off`, `nor_does_it_cut_a_file_that_was_empty`. |
| | [long-append-by-flag-overwrote-itself](../bugs/long-append-by-flag-overwrote-itself.md) | refused | As line 68. A hidden caller's overtaken append fails: `an_untraced_append_fails_only_if_another_nodes_has_overtaken_it`. |

## Unsafe settings

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| 49 | [scattered-write-is-torn](../bugs/scattered-write-is-torn.md) | fixed or refused; one corner is outside | Shared memory is written ahead. What cannot be fetched fails, and so does [a hidden caller's](../bugs/scattered-write-is-torn.md#a-hidden-caller). [The corner](../bugs/scattered-write-is-torn.md#what-is-left). A caller outside the node's PID namespace is refused. `…_from_a_shared_mapping_is_not_torn`, `…_that_cannot_be_kept_whole_fails_…` and `an_untraced_write_of_many_segments_…`. |
| 57 | [a-timeout-passed-for-proof-that-a-write-had-ended](../bugs/a-timeout-passed-for-proof-that-a-write-had-ended.md) | refused; one corner is outside | A fresh mount refuses an array without resets, LIO or FreeBSD with several portal groups, and LIO with a given name: `a_mount_refuses_what_mkfs_does_…`, `lio_is_refused_…`. [The corner](../bugs/a-timeout-passed-for-proof-that-a-write-had-ended.md#what-is-left) is an array whose reset breaks the standard. |
| 59 | [turning-features-on](../decisions/turning-features-on.md) | refused | Without the features of 0.2.0 a volume mounts only read-only: `a_volume_without_the_features_of_0_2_0_…`, `no_remount_makes_such_a_volume_writable_…`. Later ones are the operator's choice. |
| 125 | [proving-a-fence](../decisions/proving-a-fence.md) | refused | By `check-disk`, and by the second machine's mount: `an_array_that_ties_names_to_addresses_…`. |
| 165 | [disk-does-not-prove-itself](../bugs/disk-does-not-prove-itself.md) | closed | One-way CHAP stays, as the operator's choice. A second secret ends it. |
| 202 | promise X2 | refused | As line 59, so all that is written has checksums. Older files get theirs from one scrub. |

## Single bugs

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| 86 | [the-table-and-its-copies-share-a-block](../bugs/the-table-and-its-copies-share-a-block.md) | fixed | By the feature `separate-copies`, and a blank copy is damage: `one_block_does_not_hold_the_table_and_its_copy`, `a_copy_that_stays_behind_is_not_believed_…`. |
| 130 | [a-wrong-clock-restores-an-older-version](../bugs/a-wrong-clock-restores-an-older-version.md) | refused | A restore compares no clocks unless told to: `a_restore_chooses_between_two_nodes_removals_only_if_…`. With `adopted-removals`, a dead node's last removals count as after nothing: `nor_if_its_remover_died_before_filing_it`, `nor_one_whose_node_was_alone_and_died`. |
| 139 | [fsync-confirmed-a-write-that-died-with-its-node](../bugs/fsync-confirmed-a-write-that-died-with-its-node.md) | fixed by default | A plain mount confirms each change, unless it has `--buffered`. `an_fsync_through_a_later_descriptor_covers_the_changes_of_a_node_that_has_died` |

## Linux, Ganesha and Samba

Each proof is in its file, on [these terms](../decisions/what-counts-as-outside.md).

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| 15 | [locks-on-directories-stay-on-one-node](../bugs/locks-on-directories-stay-on-one-node.md) | outside | No request is sent. `a_lock_on_a_directory_excludes_other_nodes` |
| 19 | [append-went-by-an-old-size](../bugs/append-went-by-an-old-size.md) | outside | The kernel picks the offset before it asks. To fail the call would end shared logs. `the_offset_after_an_overtaken_append_is_its_end` |
| 22 | [killed-extension-is-announced-late](../bugs/killed-extension-is-announced-late.md) | fixed; outside on a fenced node | Nobody is shown a size before every opener's kernel has it, also after a kill or a death. [The rest](../bugs/killed-extension-is-announced-late.md#why-only-linux-can-end-the-rest). `nobody_is_shown_a_killed_writers_extension_…`, `nor_that_of_a_node_that_has_died`, `nor_is_an_extension_read_…`, `a_copy_finds_no_old_end_in_an_upgrade_…` |
| 23 | [reads-gave-zeros-past-the-end](../bugs/reads-gave-zeros-past-the-end.md) | outside | `splice` of a cached page sends no request. `ALLMEND_SIM=splits` |
| 24 | [a-writer-woke-and-raised-the-size-unseen](../bugs/a-writer-woke-and-raised-the-size-unseen.md) | fixed | No short page passes a writer, and a truncate keeps writers out so that none has to. After a fault the fill can fail. `no_page_is_filled_past_the_end_while_a_writer_sleeps_…`, `exactness::cuts` |
| 35 | [a-renamed-program-keeps-its-old-path](../bugs/a-renamed-program-keeps-its-old-path.md) | fixed; outside on a silent node, in a race and after `remount,ro`; [a lone node's reload](../decisions/renames-take-turns.md#the-last-two-corners) awaits a second reader, and one corner is open | The node repeats the rename of any open regular file on its own mount, also after a reload: `coherence::programs`, `rejoining::paths`. [Left](../bugs/a-renamed-program-keeps-its-old-path.md#what-is-left): descriptors for which no `OPEN` comes. |
| 103 | [an-smb-client-outlived-its-lock](../bugs/an-smb-client-outlived-its-lock.md) | outside | A reopen looks like any open. `nor_does_that_smb_client_if_samba_restarts` |
| 106 | [ganesha-keeps-old-parents](../bugs/ganesha-keeps-old-parents.md) | outside | Ganesha does not ask, and has no setting. `over_nfs_a_directory_that_another_node_has_moved_has_its_new_parent` |
| 111 | [running-program-is-guarded-on-one-node](../bugs/running-program-is-guarded-on-one-node.md) | open, for both kinds of lease | [To repeat other nodes' opens](../bugs/running-program-is-guarded-on-one-node.md#the-second-trial-repeating-other-nodes-opens) was built. It doubles the farm's messages, or adds a tenth for read leases alone. It makes an `open` wait for a silent node, and refuses right leases after a `close`. [An argument from that](../bugs/running-program-is-guarded-on-one-node.md#what-is-outside) puts only the moment of a `close` outside. `a_lease_is_refused_for_a_file_…` is expected to fail. |
| 161 | [flags-and-overlays](../decisions/flags-and-overlays.md) | outside | No request says which right `access` wants. Only a look at the caller could tell. `access_calls_no_immutable_file_writable` |
| 166 | [a-check-went-by-a-mode-without-its-acl](../bugs/a-check-went-by-a-mode-without-its-acl.md) | fixed | The kernel never keeps that a directory has lost its ACL. `the_kernel_never_keeps_that_a_directory_has_lost_its_acl` |
| 167 | [refused-calls-do-harm](../bugs/refused-calls-do-harm.md) | fixed | A name that the kernel has is confirmed, or its lookup says `ENOMEM`. `a_walk_that_a_chmod_overtakes_…` and `a_lookup_that_meets_damage_…`, in the guests. |
| | [getcwd-below-a-moved-directory-shows-the-old-path](../bugs/getcwd-below-a-moved-directory-shows-the-old-path.md) | fixed; one race is outside | The rename waits for the call that has the lock: `a_rename_waits_for_a_call_that_keeps_the_old_parent_locked_…`. [The race](../bugs/getcwd-below-a-moved-directory-shows-the-old-path.md#outside-the-mount) is below a directory that has left the mount. |

## Never traced

| Line | Bug | End | How, and the test |
|--:|---|---|---|
| | [testers-after-c7713e51](../checks/testers-after-c7713e51.md) | fixed, as far as it can be told | The record is lost. A like run [tore appends only on nodes of 0.2.0](a-torn-append-and-42-errors.md), in a way that has been fixed since. `a_killed_caller_leaves_no_half_…` |
