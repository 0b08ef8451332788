# Bugs that tests and readings found

What it was, what found it, and why earlier tests had not.

- **Journal: a release did not commit the freeing of a clean block.** A forget names no owner, and only a dirty block's is known, so a crash could undo a change after its lock had gone elsewhere. Found by the journal's model test on its first run; the single cases freed only dirty blocks. Test: `a_release_commits_the_freeing_of_a_clean_block`.
- **Journal: `close` returned with a write to a freed block still in flight.** Found by reading, on a wrong guess about a failing seed (whose cause was the model handing its own marker block out as free space). Random seeds seldom make a home write outlast two more round trips. Test: `closing_waits_for_a_write_to_a_freed_block`.
- **Cluster: 512 nodes on one address ran out of ports, and suspected each other for good.** Binding a source address before connecting takes a whole port, of 28,000; and every suspicion opened a connection to every member. Found by the first run of 512 real processes; the simulator has neither a limit on ports nor a cost for CPU. Test: `choosing_a_source_address_uses_up_no_port`; the flood shows only in `examples/members.rs 512 32 0`.
- **Cluster: a node could not unmount while it was failing to replay a damaged journal,** and `fsck`, the cure, needs everyone unmounted. Found by reading; no test had a replay that fails for good. Test: `a_journal_that_cannot_be_replayed_keeps_its_locks_but_nobody_from_unmounting`.
- **Locks: a partition could refuse all grants until its keepers next changed.** A rebuild makes holders refuse older epochs; if it then lost to a slower takeover from an older view, nobody told the winner. Found by the spin model's liveness check (one keeper, two failures and a return) before the code had ever run; 600 random seeds do not reach it. Test: `an_epoch_that_overtook_a_rebuild_grants_nothing_and_is_renewed`.
- **Locks: a refused `try_lock` could leave an entry in the table for good.** The keeper assumed that a suspected creator held its key, refused the try, and so never asked. Found by the campaign's check that nothing is left, in 1 of 4,000 seeds; it needs a wrong suspicion, a forgotten key and no later request. Test: `a_refused_try_for_a_suspects_born_key_leaves_nothing_behind`.
- **Locks: a peer's claim that the current epoch was outdated stalled the partition until the next view.** No honest node says so within the same view. Found by the first run of the message fuzzer, as a hang. Test: `no_sequence_of_messages_panics`.
- **FUSE: a rename returned success and did nothing.** Another node's identical rename came between the kernel's two lookups, so both names had one inode and the kernel never sent the request. Found by `allmend torture` with no fault at all; no earlier test had two nodes race the *same* rename. Test: `a_claim_by_the_same_rename_has_exactly_one_winner`.
- **FUSE: a cached name was trusted on the word of a directory's holder.** Such an answer comes without the lock, so no recall followed and the name stayed after it was renamed. Found by `a_name_made_or_moved_here_follows_changes_elsewhere` when holders were added; the whole-cluster simulation, whose stand-in kernel found it too in its first five seeds, did not exist yet.
- **FUSE: a follower of a growing file read short.** The kernel discards the size in a reply that an invalidation has overtaken. Foreseen, but the first remedy (storing no bytes at the end) does nothing; found by racing a reader against appends. Test: `followers_of_a_growing_file_never_fall_behind_a_confirmed_append`.
- **Initiator: on Linux's LIO a fenced session could write again.** LIO checks writes by initiator name, and every session had the same one. Found by `scripts/test-against-lio`; our own target follows the standard and goes by ISID too. Test: `a_preempted_initiator_is_refused_and_the_other_goes_on`.
- **Initiator: on LIO, every write failed, and so did a login with a secret.** It rejects FUA when it has no cache, and CHAP at discovery when it has no secret for that. Found by the same script; our target and tgt accept FUA. Test: `data_of_every_size_comes_back_with_hundreds_of_commands_waiting`.
- **Disk: data out of order closed the connection instead of failing its command.** Found by libiscsi's `iSCSIdatasn`; our initiator sends the disk only immediate data. Test: `libiscsi_accepts_its_transport`.
- **FUSE: a rename over one name of a hard-linked file left its cached link count.** The kernel expired the stand-in's attributes and not the file's own. Found by pjdfstest; our tests of links were all across nodes, where a recall hides it. Test: `replacing_one_name_of_a_file_shows_at_once_under_its_other`.
- **FUSE: the holder of a hot directory kept stale names in its own kernel.** It changes the directory for others without the lock moving, so no recall was made. Found by `allmend torture` and the bench's checks, with no fault; the simulator has no kernel. Test: `the_holder_of_a_hot_directory_sees_the_changes_that_it_makes_for_others`.
- **FUSE: a cached read ran past the end of a file that had shrunk elsewhere, while a local truncate was waiting.** The kernel takes no size from anyone while its own truncate is out. Found while chasing an old size that `allmend torture` reported; no test had held a truncate. Test: `sizes_stay_current_while_a_truncate_on_the_same_node_is_waiting`.
- **fsck: a repair acted on writes of a killed repair that were readable and not durable,** and a restart of the disk then cost a file. Found by killing repairs at random under a volatile cache; the single cases never restarted the disk. Test: `a_repair_that_is_killed_at_any_moment_loses_nothing`.
- **Format: junk in a coordinating sector's padding made every compare-and-write on it miscompare for ever.** The decoder ignored the padding and the writer expected zeros. Found by fuzzing volumes; the unit tests flipped bits without sealing again. Input: `tools/fuzz/regressions/mount/junk-in-the-views-padding`.
- **Mount: the first mount after a crash hung if the dead node's journal or control sector was damaged,** and kept `fsck` out meanwhile. It now fails and says why. Found by fuzzing volumes; the cluster's tests had the survivor already mounted. Inputs: `fuzz/regressions/mount/a-dead-nodes-*`.
- **Locks: a keepers' record that named a view which does not exist stalled its partition for good.** Found by fuzzing volumes; no other test lets the view go back. Inputs: `tools/fuzz/regressions/mount/the-view-has-gone-back`, `tools/fuzz/regressions/fsck/a-keepers-record-from-the-future`.
- **Cluster: a control sector that was behind the view let a node mount without being a member, and wait for ever;** `fsck` called that volume clean. Found by fuzzing volumes; each sector had only been checked by itself. Test: `a_control_sector_that_has_gone_back_is_rebuilt`.
- **Cluster: a repair gave up if both the view and a control sector were damaged,** which is what overwriting the start of the disk does, and failed on a tenant with key zero. Found by fuzzing volumes; the tests planted one piece of damage at a time. Test: `nothing_is_lost_when_the_start_of_the_disk_is_overwritten`; input: `tools/fuzz/regressions/fsck/a-tenant-with-key-zero`.
- **fsck passed a directory that was flagged as having a name in doubt,** which a mount refuses. Found by the fuzzer's comparison of the two; the flag was newer than the check. Input: `tools/fuzz/regressions/fsck/a-directory-in-doubt`.
- **Cluster: the smaller side of a partition hung for good if the larger died before the verdict.** It had stepped back as suspect, and a suspect neither watches nor judges. Now it comes forward again once the verdict is overdue. Found by review; the storms mend every cut and remount every node before they check that all has ended. Test: `the_smaller_side_goes_on_if_the_larger_dies_before_the_verdict`.
- **Cluster: one unreadable heartbeat sector stopped every recovery,** even a free slot's, since neighbouring sectors are read in one command and an error ended the round. Found by review; the cluster's tests had only I/O errors that pass. Test: `an_unreadable_heartbeat_sector_holds_up_no_recovery`.
- **File system: `fsync` did not cover what another node had written or renamed.** It committed only the caller's journal, so the writer's crash lost what `fsync` had confirmed. Found by review; `close` and `fsync` were one call, and the simulator's model asked no more of it than of `close`. Tests: `an_fsync_covers_what_another_node_wrote`, and its twin for directories.
- **File system: a replaced or unlinked file could be opened half deleted, and read as empty.** A file in many extents takes several transactions to free, and its lock is free between them. Found by review; it needs over 128 extents, and an `open` that arrives in that gap. Test: `a_file_that_is_half_deleted_cannot_be_opened`.
- **FUSE: a cached read came back short, long after a truncate.** The guard against zeros past the end failed reads whenever the kernel *might* hold too large a size, and a failure in mid-call is a short read. It now needs evidence. Found by `allmend torture` with the oldest kernel's features, where busy files stay in the page cache; earlier races never grew a file that had shrunk. Test: `a_read_that_ends_where_the_kernel_was_told_is_never_refused`.
- **File system: an unlink or rename kept its files locked while it asked a silent holder about their names,** so files that the dead node never touched waited for its recovery. Found by review; the holders' tests had no third node. A holder that falls silent in the swap itself still holds those files up, since their names are then in doubt. Test: `a_change_that_waits_for_a_silent_holder_keeps_no_file_locked`.
- **File system: writes could stay undurable for as long as another node's recovery.** The timed write-back goes in rounds, and a round waited for a buffered file whose unlink was waiting for a silent holder. Found by review; it takes two failures, the second within the first's recovery. Test: `writes_become_durable_in_a_second_while_a_change_waits_for_a_silent_holder`.
- **File system: on a full volume, writes waited for over 30 s.** Each call that starved queued for the one lock to call in space, and then made at least two rounds of every node for a verdict of its own. Found by `torture` with 16 nodes; the simulator's full volumes have few nodes and short queues. Test: `a_whole_farm_that_starves_is_refused_in_good_time`, which counts the rounds.
- **File system: `close` returned success on a fenced node whose buffered write was lost.** It ignored a failure to lock the file, and an empty journal is durable at once. `sync` did the same by a second path, found 10,000 seeds later. Found by the whole-cluster simulation; earlier tests killed nodes, and never resumed one with a dirty buffer. Test: `a_close_on_a_fenced_node_does_not_confirm_a_buffered_write`.
- **File system: a holder's own callers saw another node's change before it was durable,** so a crash of both took back what had been read. Found by the simulation, once in 20,000 seeds; the holders' tests killed one side only. Test: `a_holders_own_callers_see_no_change_of_anothers_that_a_crash_can_undo`.
- **File system: `sync` and unmount failed with `ESTALE`** when the sweep deleted an unlinked file whose buffer they were waiting for. Found by the simulation; it needs a write to an orphan just before its grace ends. Test: `a_sync_does_not_mind_that_a_buffered_file_is_deleted_under_it`.
- **File system: a large request got `ENOSPC` with most of its space free.** The pool's tending gave back, as surplus, what the request had just gathered; and a call-in did not wait for a trade that was under way. Found by the simulation; earlier tests asked for 1 MiB at a time. Test: `one_preallocation_can_take_nearly_all_of_a_shared_volume`.
- **File system: a call-in left out what buffers had reserved for the worst case.** Found by the simulation's last step, which fills the volume and asks `fsck`; earlier tests closed every file first. Test: `what_another_nodes_buffer_reserved_for_the_worst_case_is_called_in`.
- **Locks: a pin whose release died with its keeper held an orphan's space until the next audit,** a second later, and a writer got `ENOSPC` meanwhile. A listed pin's node is now asked. Found by the simulation; to the locks' own tests a late "no" is allowed. Test: `a_pin_whose_release_died_with_its_keeper_withholds_no_space`.
- **File system: three reads in a row with a flipped bit made a file look deleted,** an answer on which orphans and names in doubt are settled. A block is now read until it verifies or reads the same twice. Found by review; the simulator's campaigns flip no bits, since file data has no checksum. Test: `bits_that_flip_on_the_way_make_no_file_look_deleted`.
- **File system: a large preallocation hung for good on a fragmented volume.** It reserved more single blocks than the ledger may list, then waited for room that only giving them back could make. Found by the simulation, once in 7,000 seeds, after it learned to fill a ledger; no earlier test had thousands of free extents. Test: `a_large_preallocation_gets_through_free_space_in_single_blocks`.
- **File system: one file that waited on a dead node kept all later buffers from being written back,** so a write over a second old was lost with its node. Found by the simulation, once in 30,000 seeds; it needs deaths on both sides of that second. Test: `a_file_that_is_held_up_keeps_no_other_from_becoming_durable`.
- **FUSE: `fallocate` by an ordinary user left the set-ID bits, and a write left file capabilities.** We had told the kernel that we clear them, and did so only where a request carries a flag; a write that bypasses the page cache also bypasses the kernel's own removal of capabilities. Found by trying each way of changing a file as a user; pjdfstest tries only `write`. Test: `sticky_and_set_id_bits_do_their_work`.
- **FUSE: extended attributes were accepted in any namespace.** The kernel leaves that to the file system, and checks no permission at all for `system.*`. Found by comparing with ext4's errors. Test: `extended_attributes_keep_their_flags_sizes_and_privacy`.
- **FUSE: `open(O_RDONLY | O_TRUNC)` of a running program emptied it, and then failed with `ETXTBSY`.** The kernel makes that check after our `OPEN`, which truncates. Found by pjdfstest in 3 runs of 150, when the program died of it soon enough for the open to succeed. Test: `an_open_that_is_refused_for_a_running_program_does_not_empty_it`.
- **FUSE: a node killed just after mounting left its connection open for a moment,** so the next call got `ECONNABORTED` and not `ENOTCONN`. The forked watchdog had not yet run, and still had the device. Mounting now waits until it has closed its copies. Found by `a_killed_nodes_mount_fails_calls_until_it_is_mounted_over` on an overloaded machine: 2 of 40 runs before, 0 of 150 after.
- **File system: `open` with `O_CREAT` gave `ESTALE` on a node that was fenced under it.** A failure to read the ACL was taken for an ACL. Found by the simulation, once in 80,000 seeds; no earlier test stopped a node in the middle of that call. Test: `an_open_on_a_node_that_stops_under_it_says_so`.
- **FUSE: a `RENAME_NOREPLACE` that lost to the same rename on another node got `EEXIST`, not `ENOENT`.** The kernel looked up the old name before the other's rename and the new one after it, and refused by itself. Found by torture on 64 nodes; the test of racing claims used plain renames only. The first fix had the caller start again, and torture found that a file known under the new name spent that one retry on the old; now the new name is reported absent. Tests: `a_claim_that_must_not_replace_finds_the_source_gone_when_it_loses`, `a_losing_claim_finds_the_source_gone_though_the_file_was_put_back`.
- **Initiator: a missing CHAP secret on LIO was reported as "the peer closed the connection".** LIO hangs up where our target sends a status. Found by `scripts/test-against-lio`. Test: `a_volume_survives_a_kill_and_fences_a_paused_writer`.
- **Cluster: the first mount after a total crash could take over 30 s to fence the dead.** With their keys gone and no proof, it polled 64 slots every 10 ms for a record. On a disk that drops connections that many commands kept breaking its own, and each break held the clock on which the 5 s are counted. It now polls ever more slowly, and 60 such fences take 6 to 10 s. Found by `after_a_total_crash_the_first_mount_recovers_every_slot` on real processes; it needs an answer lost among the preemptions, and the simulator's large crashes had a faultless disk. Test: `many_unrecorded_fences_are_waited_out_in_good_time_on_a_disk_that_loses_answers`.
- **FUSE: `lseek` to the end gave an old size, and a mapping a `SIGBUS`, 15 times in 55,000.** A recall that came just after a reply expired its attributes before the caller had run, and the kernel then discarded the new size in it. A reply with a new size now has no validity, so there is nothing to expire. Found by torture's check of sparse files; `stat` uses the reply itself, and earlier tests used only that and `read`. Test: `a_new_size_reaches_the_kernel_though_the_lock_is_recalled_at_once`.
- **File system: a hot directory never got a holder once a handoff took over 20 ms,** and its callers waited up to 50 s. Found by `farm` on 16 machines; on one, a handoff is quicker. Test: `a_scratch_directory_on_a_slow_disk_gets_a_holder_and_keeps_it`.
- **FUSE: a walk grew the node and the kernel without bound,** since the kernel kept every inode whose lock had gone. Found by `du` over 10 million files; no earlier test outgrew the cache and looked at the kernel. Test: `the_kernel_does_not_hoard_files_whose_locks_have_gone`.
- **Cluster: a machine that kept remounting with a bad link had a healthy one evicted in its place.** Equal sides were told apart by slot alone. Found by a one-way cut on 16 machines; earlier tests asked only that one side survive. Test: `of_two_that_are_cut_off_from_each_other_the_one_that_keeps_coming_back_goes`.
- **Hot directories: a dead node's create took effect after that node had been recovered.** Its request lay in the socket of a paused holder, which woke, answered a lookup with "absent", and then served the request by its old view. A holder now needs a view younger than the notice that every recovery gives; see `late-requests.md`. Found by the simulation, once in 33,000 seeds; the tests of holders killed the asker or the holder, and paused neither through the other's recovery. Test: `a_holder_that_slept_through_the_askers_recovery_does_not_make_its_change`.
- **Space: `ENOSPC` though a large file's name had gone.** The holder had removed the name and its answer was slow. The asker lists such a file but left it to the call, so a call-in swept past it. A call-in now waits for it. Found by the simulation, seed 21495 of d448259; it needs a full volume, a hot directory and a slow answer at once. Test: `the_space_of_a_file_is_to_be_had_once_its_name_has_gone_though_the_asker_has_not_heard`.
- **FUSE: a `RENAME_EXCHANGE` that raced another node's rename returned 0 and did nothing.** With an old entry for the target, the kernel looks that name up twice; the first answer made us forget the source, and the second was the source's own inode. Found by torture on 64 nodes, once in 2.75 million calls; earlier races had no exchange. Sixteen such races side by side on busy cores gave 25 wrong in 622 before the fix and none in 382 after. Test: `an_exchange_that_is_overtaken_at_any_of_its_lookups_loses`.
- **`allmend up`: an ordinary user could not write to the new volume,** whose top directory was root's, and a user's mount does not admit root to change that. Found by following the README as a new user; every test ran as root. Test: `an_ordinary_user_can_write_to_the_volume_that_up_made`.
- **`mount.allmend`: a node that was mounted by hand was ended at shutdown before the jobs that used it,** since systemd counted it to the login or service that ran `mount`. It now gets a scope, ordered between the mount and the network. Found by the first runs under a live systemd; the earlier test only played its part. Test: `scripts/test-under-systemd`.
- **`mount.allmend`: `suid` and `dev` in `/etc/fstab` did nothing,** because `mount` drops them before it calls a helper. They are now `allow-suid` and `allow-dev`. Found while adding remounts; no test had given them through `mount`. Test: `a_remount_changes_the_flags_that_it_names_and_leaves_the_node_running`.
- **A secret in a URL was repeated in the error,** and so in a unit's log. Found by trying a newcomer's mistakes. Test: `a_secret_in_the_url_is_refused_and_not_repeated`.
- **Cluster: `status` took over four minutes on a wiped table of control sectors,** and `fsck --repair` twice that. Each of 512 damaged sectors was given its half second in turn. Found by reading; the tests of damage use a volume of three slots, in virtual time. Test: `a_whole_table_of_damaged_control_sectors_is_read_as_soon_as_one`.
- **`allmend up` waited for ever under `ALLMEND_LOG=warn`,** for a line that its nodes then did not log. Found by reading; the tests left the filter alone. Test: `up_starts_even_if_only_warnings_are_logged`.
- **`allmend fsck | head` could abort,** so that its exit code was none of fsck(8)'s. Found by reading; the tests read all of the report. Test: `the_exit_code_is_the_verdict_even_if_nobody_reads_the_report`.
- **fsck's report did not say that it had taken the reservation again,** so a volume that no node would mount was simply "clean". Found by holding a mount's refusals against fsck, with one bit flipped at a time in the coordinating sectors; the fuzzer had accepted any refusal. Input: `tools/fuzz/regressions/mount/the-view-names-another-sentinel`.
- **FUSE: `stat` missed another node's growth while a `truncate` or `fallocate` on its own node was growing the file.** The kernel then shows no more than its own size. Found by the fault test, once in 47 million calls; the test of a waiting truncate only shrank the file. Test: `stat_shows_growth_elsewhere_while_a_call_on_the_same_node_is_growing_the_file`.
- **FUSE: a node that kept writing a file never obeyed a `chmod` made elsewhere.** Found by reading the kernel's source; the tests changed the modes of directories and of idle files. Test: `a_file_that_is_being_written_on_one_node_obeys_a_change_of_mode_on_another`.
- **FUSE: a worker of `io_uring` was taken to be in the system call during which it was started,** so its `statx` of a hot directory could pass for a permission check and get old times. Found by reading, and seen in `/proc`. Test, of reading that line only: `a_worker_of_io_uring_is_not_taken_to_be_in_the_call_that_started_it`.
- **FUSE: a directory's ACL that came from its holder could outlive a change,** because attributes told without validity counted as guarding it. Found by reading. The kernel now keeps no ACL at all. Test: `a_descriptor_shows_the_acl_that_another_node_has_just_set`.
- **A hot directory was judged by its old mode.** A holder's answer reached the kernel while this node lacked the lock on the permissions, so no recall came before the next change. Found by the fault test and, on a busy machine, in 11 of 24 runs of `a_check_that_overlaps_one_change_of_mode_does_not_miss_the_one_before`; the simulator's kernel never discards a reply for another.
- **FUSE: a directory that was entered through a stand-in went out of step with its own inode.** Only a rename told that one of a change, and the stand-in's listing was cached with no recall to end it. Found by reading; stand-ins had been made for one rename. Test: `a_moved_directory_that_was_entered_while_its_old_parent_was_locked_stays_coherent`.
- **FUSE: after a refused `fallocate`, `stat` on the same node showed the old count of blocks,** for up to half a second; a refused `write` could likewise leave set-ID bits showing. The kernel expects a failed call to have changed nothing. Found by reading the paths of `ENOSPC`; the one test of a refusal asked for more than the volume, which is refused before any step. Test: `what_a_refused_preallocation_has_set_aside_shows_at_once`.
- **FUSE: a second way for two nodes to win one `rename`,** when the loser had the source cached and had last seen the file, through a link, under the target's name. Found by holding a rename at each of its lookups; racing loops hit it too seldom. Test: `a_rename_that_is_overtaken_at_any_of_its_lookups_loses`.
- **FUSE: `RENAME_NOREPLACE` said `EEXIST` for a new file that came after the source had gone.** Found by the fault test; earlier tests had the same file at both names. Test: `a_rename_that_must_not_replace_is_not_refused_for_a_name_that_came_after_its_source_went`.
- **FUSE: a permission check that overlapped one `chmod` missed the one before.** Found by the fault test, once it checked modes; ours changed them between checks. Test: `a_check_that_overlaps_one_change_of_mode_does_not_miss_the_one_before`.
- **FUSE: `stat` showed an old size while its own node's append, which another node had read, had yet to return;** and a `read` could trust a size that the kernel had not taken yet. Found by the fault test, once in 47 million calls. Test of the second: `growth_counts_only_once_the_thread_that_caused_it_has_run`.
- **FUSE: `ESTALE` reached programs whose path led through a directory that another node had moved.** Found by the fault test; our tests moved directories on an idle node. Test: `a_path_leads_through_a_moved_directory_whose_old_parent_is_locked`.
- **FUSE: a name showed a file that had never been there,** after a rename whose source another node had replaced. Found by the fault test, which needed a third thread waiting for the directory. Test: `a_waiting_lookup_is_not_given_the_file_that_a_rename_would_have_moved_had_it_been_first`.
- **FUSE: `link` gave `ENOENT` for a file with three names, a caller got `ESTALE` twice, and a raced exchange of directories left a false entry.** Each was found once or twice by the fault test, and mended by reading ([kernel-races](../decisions/kernel-races.md)). Tests of the last two: `a_call_that_has_started_again_is_not_sent_back_for_anothers_guess`, `a_path_leads_through_directories_whose_exchange_undid_another_nodes`. For the first, see `link`'s third time, below.
- **FUSE: before Linux 6.6, the bytes of a write that was refused could be read from the page cache.** Found by the fault test on a full volume. Test: `the_bytes_of_a_refused_write_are_not_left_in_an_old_kernels_pages`.
- **Cluster: a paused node was fenced only after 38 s.** Its guardian's connection to the disk broke three times a second, and each break stopped its count of silence for a second. Found by the fault test; the tests of outages had long ones, far apart. Test: `a_paused_node_is_recovered_though_the_others_connections_to_the_disk_keep_breaking`.
- **Names: an `unlink` that lost a race gave `ESTALE`, not `ENOENT`.** It had let go of its locks to settle the file's doubt, and the winner freed the file meanwhile. Found by the simulation, 3 seeds in 200,000; it takes a dead asker and two more callers. Test: `an_unlink_finds_the_name_gone_if_the_file_was_freed_while_it_went_to_settle_a_doubt`.
- **Cluster: a one-way split of 32 from 32 cost the winning side a node.** A survey took any new acknowledgement for an answer. A side that has gone deaf can still be heard, and its probes acknowledged messages from before the cut, so links across the cut counted as whole and the sides were blurred. Now only the survey's own probe counts. Our first guess, a late answer within the winning side, was wrong: with that cure alone the test below lost a winner, or let the smaller side win, in 3 seeds of 30. It stays, as slack. Found by the hour of faults, in 2 of 55 partitions; in the tests' farms every link was silent or asked for its acknowledgements. Tests: `acknowledgements_of_what_was_sent_before_a_one_way_cut_cost_the_winning_side_nobody`, `one_missing_answer_within_the_side_that_wins_a_split_costs_it_nobody`.
- **FUSE: `link` gave `ENOENT` again,** so the made-up count of links was not the only cause. The kernel had probably discarded the true count, and counted an old one down to 0. A new count is now news, as a new mode is. Found by the fault test, once in 49 runs. That mend was not enough either, and has been replaced: see below.
- **The simulation's model refused a punch that a crash had cut short after it had stamped the file.** The model was wrong, and now allows that stamp for a lost punch alone. Found by one seed in 400,000.
- **Names: moves of directories waited up to 43 s on a saturated machine.** Each let go of the one lock for moves when its other locks took over 100 ms, and queued again behind all the others. Letting go only while some member was silent still left 21 to 30 s, so [that lock is gone](../decisions/moving-directories.md). Found by the fault test with 48 nodes on 8 cores; the cause is inferred from the logs. Test: `a_slow_move_holds_up_none_in_another_part_of_the_tree`.
- **FUSE: `ESTALE` after a call had waited for seconds.** A thread counted as retrying for 2 s, even while its request waited. Found by the same runs; the cause is inferred. Test: `a_call_that_has_started_again_may_wait_for_the_node_for_as_long_as_it_must`.
- **Names: a node gave the permissions of a directory that had been freed.** It remembered them under their own lock, which a change of mode took and the sweep did not. Found by the simulation, one seed in 400,000: the node must not ask the holder again between the removal and the sweep. Test: `a_directorys_permissions_are_not_remembered_once_it_is_freed`.
- **Names: a slow `stat` of a freed directory could push out what was known of the next one in its block,** whose kernel would then have missed a recall. Both are now kept, each under its whole id. Found by reading. Test: `directories_that_share_a_block_share_no_permissions_and_are_all_recalled`.
- **Cluster: for 6 s after many nodes had mounted, one of them read the lobby hundreds of times a second.** It took the keys of those who were joining for strays, and watched the places that they had already left. A key is now watched only if it is unaccounted for in two rounds. Found by `an_idle_node_does_no_more_in_a_large_cluster_than_in_a_small_one` with `ALLMEND_SEEDS=100` (seeds 23, 25 and 59); its one usual seed has no round during the mounts.
- **FUSE: `link` gave `ENOENT` a third time.** The kernel took one off a count that was true when told, but older than the name being removed ([kernel-races](../decisions/kernel-races.md)). Found by the fault test, in 3 runs of 92; the two earlier mends had no test. Test: `a_file_can_be_linked_to_while_another_of_its_names_is_being_removed`.
- **FUSE: `ESTALE` reached a caller in three more ways:** after its retry had waited seconds for a lock in the kernel (found by the fault test), on a path that begins with a moved directory, and for a directory that was removed under both attempts (both found by reading). The fault test's paths all begin at the root. Tests: `tests/coherence/retrying.rs`.
- **FUSE: a former owner could `chmod` a file on a node that had not heard of the `chown`,** for ever if he had it open. It was documented as a limit of FUSE, and as lasting a lease; neither was so. Test: `a_former_owner_cannot_use_his_rights_where_the_kernel_has_not_heard_of_the_new_one`.
- **The fault test's checker gave up on objects with many failed changes, and let a second shadow excuse a stale read** ([tangled-histories](../decisions/tangled-histories.md)). Found by the runs on 64 nodes; its toy file system has three. Tests: `blackouts_with_over_a_hundred_failed_changes_are_decided_either_way`, `the_search_agrees_with_one_that_tries_everything`.
- **The simulation's search gave up on long runs of lost writes.** Found by 2 seeds in 200,000; its test had one stream of writes. Test: `two_streams_of_writes_over_each_other_may_be_lost_from_an_early_point`.
- **The simulation's last reader ran out of tries.** A lookup waits only 30 ms for its file's attributes, and a failpoint held that file for 1.3 s. The answer was right, but the reader took it for a failure. It now asks for the attributes, as a kernel does. Found by 2 seeds in 200,000. No test.
- **FUSE: a `link` through a stand-in could undo a file's growth in the kernel,** and so fault or empty a mapping. Its reply named the real inode, which the call had not locked, and the kernel takes the size in such a reply however late. It now names a stand-in. Found by review, minutes after stand-ins came to links; no test grew a file while linking to it. Test: `a_link_never_takes_back_a_files_growth`.
- **FUSE: `ESTALE` from a moved directory, in two more ways.** One thread's `FORGET` was credited to another, and an `fstat` of the directory was taken for proof that its entry had moved. Found by review; the tests had one walker, who made one call. Tests: `many_threads_may_walk_through_a_moved_directory_at_once` (a race, lost in 10 runs of 12 without the fix), `looking_at_a_directory_that_is_open_does_not_pass_for_its_entry_having_moved`.
- **`fsck`, `mkfs` and `fence` took a disk's commands to end within 5 s,** whatever the mounts had been told. The timeout now belongs to the session. Found by reading. Test: `a_check_with_no_proof_of_a_fence_waits_as_long_as_it_is_told_that_commands_take`.
- **fsck: the superblock's copy was not found on a disk that had been enlarged but not grown.** `--old-size` says where it is, and a copy from before a growth is refused. Found by reading. Test: `the_superblock_is_mended_from_the_disks_old_end_only_until_the_volume_has_grown`.
- **FUSE: listing an open directory that another node had removed, or its `fstat`, gave `ESTALE`.** Found by review; the tests kept only removed files open. Test: `an_open_directory_that_was_removed_elsewhere_is_like_one_removed_here`.
- **FUSE: `mkdir` gave `ESTALE` for a name that a moved directory had taken, and in a directory that had been removed.** We took the kernel to retry every call once, but `mkdir`, `mknod`, `symlink` and `link` give up if the lookup of their new name fails. Found by adding a `mkdir` to the last test. Test: `a_moved_directory_is_in_the_way_of_a_call_that_the_kernel_would_not_start_again`.
- **FUSE: a former owner could still `chmod`, from a user namespace of his own,** where he has every capability. One now counts only if the file's owner is in that namespace. Found by review; the test had tried capabilities only in the first namespace. Test: the same, `a_former_owner_cannot_use_his_rights_where_the_kernel_has_not_heard_of_the_new_one`.
- **FUSE: a retry that had found a name absent was taken to be over, and was sent back again:** if the name came back at once, or if its directory was removed before the change. Found by `scripts/scramble`, once in 400,000 calls, and by reading for its cause; the fault test's names have roles that keep them from such races. Test of the second: `nothing_is_made_in_a_directory_that_is_removed_under_both_attempts`.
- **FUSE: `setxattr` or `utimes` of a directory could wait a second at its own gate,** since they check permissions with the directory locked and were not known to. They are now sent back like other such callers. Found by `scripts/scramble`, whose slow calls were half of these two kinds. It cost only time, and had no test. There are no gates any more.
- **Data: a read on a fenced node could find the end of the file before writes that had returned.** It had waited for a write-back, which met the fence and dropped its buffer, and it ran before the node was marked as stopped. Found by the simulation, one seed in a million; `close` had been mended for the same instant, and reads had not. Test: `a_read_that_waited_for_a_fenced_write_back_does_not_find_the_file_empty`.
- **Cluster: a node that was still mounting was fenced for waiting out one command's timeout.** A member that has lost the disk gets 6 s because it answers its peers. A node with a slot that was not yet in the view got 3 s, and so did one that was in the view but had not heard so, since it answered nobody until then. The first is now watched twice, and the second answers from when it has its slot. It cost the attempt to mount, and no data. Found by the simulation, one seed in a million; the tests of outages began after everyone had joined. Test: `a_node_that_is_still_joining_is_given_as_long_as_a_member_to_get_the_disk_back`.
- **FUSE: a losing `RENAME_NOREPLACE` of a symbolic link said `EEXIST`, not `ENOENT`.** The guard covered only regular files, which are sure to end a path. Found by the hour of faults, once in 155 million calls; the test had used only `touch`. Test: `a_rename_that_must_not_replace_is_not_refused_for_a_name_that_came_after_its_source_went`.
- **Data: a node whose buffer the fence had refused still handed the file's lock on,** if its journal had nothing to release. Another node then appended at an offset that the first had just returned, before that one had stopped. The lock now waits for the replay. Found by the simulation, one seed in a million (23298058); in the other tests the receiver knew of the fence, and no longer listened. Test: `a_lock_whose_buffered_write_the_fence_refused_goes_to_nobody_before_the_replay`.
- **The simulation's search gave up among several unanswered changes** ([tangled-histories](../decisions/tangled-histories.md)). Found by three seeds in two million; its tests had one such change at a time. Tests: `changes_may_be_lost_from_before_a_crowd_of_unanswered_ones`, `a_burst_may_be_cut_short_while_another_nodes_unanswered_truncations_never_happen`.
- **Names: a holder's own callers could see another node's change before it was durable, in two ways.** A lookup of the held directory itself took its attributes by a shortcut, and a create that had set out to ask a holder found that its own node had become one. The holder then died, and the change was undone and made again. Found by the simulation, 4 seeds in 2 million; the earlier test looked only at names. Tests: `a_holders_lookup_of_its_directory_shows_no_change_of_anothers_that_a_crash_can_undo`, `a_create_whose_node_became_the_holder_under_it_shows_no_unlink_that_a_crash_can_undo`.
- **FUSE: a `RENAME_NOREPLACE` got a false `ENOENT` if a symbolic link on its path led through another that was named like its target.** So it did for a regular file in that place, where the answer is `ENOTDIR` ([kernel-races](../decisions/kernel-races.md)). Found by rereading the mend for a losing rename of a symbolic link, above; its test had named the link in the path. Tests: `a_rename_that_must_not_replace_may_be_led_by_another_link_through_one_that_is_called_like_its_target`, `a_rename_that_must_not_replace_cannot_pass_through_a_file_that_is_called_like_its_target`.
- **FUSE: on a busy machine the loser of a claim by `RENAME_NOREPLACE` could still get `EEXIST`,** if it had known the file under the target's name. Found by an old test, once that ran beside heavy load. Test: `a_losing_claim_finds_the_source_gone_however_long_after_the_winner_it_looks_for_the_target`.
- **Names: two more ways for a holder's callers to see another node's change before it was durable.** The holder's own rename onto a name just vacated showed in the *source* directory, and its `setattr` returned the directory's new times. Found by listing every path from a swap to a caller; no seed had hit either. Tests: `a_holders_rename_to_a_name_that_another_vacated_shows_only_once_no_crash_can_undo_that`, `a_holders_touch_of_its_directory_shows_no_change_of_anothers_that_a_crash_can_undo`. One wait at the exit of every call was considered, and would not have caught the rename, whose own answer did wait.
- **`mkfs` overwrote another file system unasked, and with `--force` a mounted volume whose superblock it could not read.** It looked only for our own magic. It now knows others' marks and our copy, and watches the heartbeats. Refusing any disk that is not zeros was rejected: a new LUN need not be. Found by reading; the tests had only blank disks and sound volumes. Tests: `crates/fs/tests/fs/formatting.rs`.
- **Names: the sticky bit could be got round by a race between nodes.** Only the kernel checked it, against the file that it had looked up, and another node could then give that name to somebody else's. It is now checked again with the file locked. Found by reading; pjdfstest runs on one node. Test: `a_sticky_directory_protects_a_file_that_took_a_name_after_the_kernel_had_looked`.
- **Names: a move between directories took time as the square of their depth,** without yielding, so a user with 50,000 nested directories could hold up a node's heartbeat. Found by reading. It costs only time, which no test measures; `fs/tests/fs/runaways.rs` makes a move across 33,000 levels.
- **Space: a crowd of frees could overflow the ledger, and abort the node.** Each had found room before any had used it ([ledger-room](../decisions/ledger-room.md)). Found by a review; no test had a hundred fragmented files freed at once. Test: `a_crowd_of_truncations_that_all_found_room_does_not_overflow_the_ledger_of_a_full_volume`.
- **Space: a truncation could be too large for the journal, if the ledger grew while it waited to commit.** Found by looking for others like the last; every test had the smallest ledger, which fits in a transaction whole. Test: `a_truncation_that_waited_while_the_ledger_grew_still_fits_in_a_transaction`.
- **Space: with 3,000 unlinked files open, every `unlink`, `rmdir`, `rename`, `truncate` and `fallocate` on the node gave `ENOSPC`,** also if it had only adopted them. Found by a review; the tests' thousands of orphans were all closed. Tests: `thousands_of_deleted_files_that_are_open_stop_only_the_deleting_of_more_open_files`, `a_node_that_has_adopted_more_open_orphans_than_it_would_list_can_still_delete`.
- **Data: an `fsync` succeeded though another node had just lost its writes to a bad sector** ([lost-writes](../decisions/lost-writes.md)). Found by a review; the simulation's disk errors pass when they are retried. Test: `an_fsync_fails_once_for_a_write_that_another_node_lost_to_a_bad_sector`.
- **Names: a file with buffered writes kept its old `ctime` when it lost one of several names.** Found by a review; the tests of times closed the file first. Test: `a_file_with_buffered_writes_shows_the_time_at_which_it_lost_one_of_its_names`.
- **Space: on a full volume, a write into space that `fallocate` had set aside got `ENOSPC`.** It reserved for the worst that cutting the mapping could do to the tree ([full-preallocation](../decisions/full-preallocation.md)). Found by `allmend torture --faults brim`; earlier tests filled the volume only by writing. Test: `what_was_set_aside_can_be_written_in_any_order_when_the_volume_is_full`.
- **`fsck --repair` threw away a sound journal if one of its homes could not be written,** taking every I/O error of a replay for an unreadable journal. Found by reading; no test had a sector that refuses writes. Test: `a_journal_is_kept_until_the_disk_takes_all_its_blocks`.
- **Journal: an unreadable sector up to a megabyte past the end stopped the replay for good, and a repair then threw away every commit.** Found by reading; the tests spoilt a ring's bytes and never made it unreadable. Tests: `an_unreadable_sector_beyond_the_end_does_not_hinder_a_replay`, `the_commits_before_an_unreadable_end_are_kept`.
- **Journal: a replay never ended if the connection to the disk broke during every pass** ([redo-journal](../decisions/redo-journal.md)). Found by reading; the tests broke it once. Test: `a_replay_ends_although_no_connection_lasts_as_long_as_reading_or_writing_takes`.
- **A damaged superblock stopped every recovery among mounted nodes,** since each replay read it anew. A member now falls back on the one that it knows, which unlike the copy needs no search on a disk that was enlarged. Found by reading; only `fsck`'s tests damaged it. Test: `a_node_in_a_new_slot_is_recovered_although_the_superblock_is_damaged`.
- **`fsck --repair` took reads that were garbled on their way for damage:** three in a row cost a file, and sixteen a journal. Found by reading; the test garbled 3% of reads. Tests: `a_path_that_garbles_many_reads_may_stop_a_repair_and_costs_no_file`, `a_journal_that_reads_differently_every_time_is_not_called_damaged`.
- **`fsck --repair` left a hole of up to 64 blocks for one unreadable sector,** when it copied blocks that two files shared. Found by reading; no test had both kinds of damage. Test: `an_unreadable_block_among_shared_ones_costs_the_copy_that_block_alone`.
- **FUSE: an owner's rights were checked before the lock was taken, and his groups only by the kernel.** A `chmod` could land just after another node's `chown`, and one through an open descriptor could set the group id of a group that he is not in. Both are now judged with the file locked (`fs/src/rights.rs`). Found by looking for the sticky bit's siblings. Test, of the groups: `an_owner_is_judged_by_the_group_that_his_file_has_now`.
- **Files: any close used up a write-back's error,** even a child's of an inherited descriptor, so the writer's own `fsync` and `close` succeeded. Now only a sync does. Found by reading; no test had closed a descriptor twice. Test: `every_close_reports_a_lost_write_until_a_sync_has`.
- **FUSE: a mapped page's error went to whichever writer closed first,** and the mapper's `msync` succeeded. It took a page written during a recall, of whose failure the kernel knows nothing. Each descriptor now counts what it has heard. Found by reading; no test had mapped a file on a full volume. Test: `a_page_that_finds_the_volume_full_is_reported_to_its_mapper_whoever_closes_first`.
- **FUSE: `SIGTERM` lost the dirty pages of mappings, and the node exited with 0.** It refused every request from the signal on. Now it has the kernel drop those pages, and serves only their writes meanwhile; `syncfs` was not used, since it needs a path to the mount and lets pages be dirtied again. Found by reading; the test of leaving used only `write`. Test: `a_node_that_is_told_to_leave_first_writes_back_dirty_pages`.
- **FUSE: a mapped page could undo another node's `truncate`.** It was cut to the file's size under one lock and written under another. Found by reading; the gap is a few microseconds unless the lock must travel. Test: `a_page_on_its_way_does_not_undo_another_nodes_truncate`.
- **The simulation's search spent its memory on a long guess before it tried the quick ones** ([tangled-histories](../decisions/tangled-histories.md)). Found by seed 24508399; in its tests no loss was followed by hundreds of kept writes. Test: `a_loss_may_come_to_light_only_after_hundreds_of_later_writes`.
- **Mount: every remount showed the bare directory, from the new process's start until it had joined, and for good if it could not.** Found by a review; tests and `torture` looked only before and after a remount. The new mount now goes beneath the dead one, which is then removed; mounting on top would have piled them up. Tests: `a_dead_mount_stays_when_the_next_attempt_fails`, `no_call_finds_the_bare_directory_while_a_node_is_killed_and_mounted_again`.
- **Disk: a missing file was made anew, so a lost stripe read as zeros and a lost record lifted every fence.** Found by a review; tests damaged files and never removed one. Test: `a_disk_that_has_lost_a_file_is_not_served`.
- **Ports: sixteen silent clients kept out every scrape, and silent callers on a node's port could use up its descriptors.** Found by a review; the tests had one silent caller. Tests: `clients_that_send_nothing_or_nonsense_do_not_stop_a_scrape`, `silent_callers_are_turned_out_oldest_first_and_leave_room_for_a_whole_cluster`.
- **Fencing: when the disk lost its reservation under running mounts, a fenced node wrote again,** renewed its lease and never stopped, and nobody could be recovered. A session now looks for the reservation at each login, and logs in again after a unit attention that bears on it. That was not enough: a unit attention stops one command of a burst, and a node that is already fenced is sent none for a CLEAR. So a pause of its own also costs it the connection. It looks for the reservation and not for its key, since a RELEASE leaves the keys. A node also stops when the view has dropped it. Found by reading; the simulated disk had never lost a reservation. Tests: `lost_reservation.rs`, in `crates/cluster/tests/simulated` and in `crates/cli/tests/recovery`.
- **Cluster: a heartbeat sector that could not be written kept one name from ever mounting,** because each attempt went back to the slot with that name. The first heartbeat is now part of the claim, and a slot that fails it is given back. The test also showed that `status` failed if one such sector could not be read. Found by reading; the earlier test had a sector that was only unreadable. Test: `a_slot_whose_heartbeat_cannot_be_written_is_passed_over`.
- **fsck: one garbled read could make a salvage put an old inode over a newer one,** since a home that failed its check counted as not newer. It is now read again, as a journal's head is. Found by a review of the mend that added the salvage, the same hour. Test: `a_salvage_takes_no_home_for_older_because_its_read_was_garbled`.
- **FUSE: a `stat` showed a time of 0.** A lookup that cannot get a file's attributes soon leaves a guess in the kernel, with no validity, and the guess had no times. We believe that the `stat` read it while another thread was storing the truth, whose validity the kernel stores first; that race has not been reproduced. A guess now repeats the last times told, and what replaces it has no validity for 0.2 s. The model of the kernel has since [shown that race](stat-showed-mode-0.md), and an inode that was made from a guess never gets any validity. Found by the hour of faults, once in 154 million calls, during a partition. Test, of the times only: `a_lookup_that_gives_up_on_a_withheld_file_leaves_no_made_up_times_in_the_kernel`.
- **fsck: a repair threw away a journal for one bad bit, and a salvage could write over a reused block** ([salvage](../decisions/salvage.md)). Known from a review. Tests: `fsck/tests/damage/salvage.rs`.
- **A sector that could not be written failed files and stopped nodes again and again** ([bad-sectors](../decisions/bad-sectors.md)). Known from a review; the campaigns' disk errors all pass. Tests: `fs/tests/fs/bad_sectors.rs`.

These were found by [the model of the kernel](../decisions/kernel-model.md), and their test is its campaign. Real mounts had shown only the undone write.

- **FUSE: a deadlock before Linux 6.6.** A write that began inside a page and ended at its end kept that page locked, and a recall waited for it.
- **FUSE: a live directory said `ENOENT` for good.** After `rmdir` the kernel marks dead the directory that it looked up, and another node had swapped a different one in.
- **FUSE: `i_size` stayed too small** when a late reply to `CREATE`, or an inode that the kernel had evicted and made again, undid a growth; and when the lock moved between a growth and its announcement.
- **FUSE: a store to a mapping was lost** to a thread that had been told of a smaller size or a hole, and cleared the pages only when it next ran.
- **FUSE: a subdirectory's name was trusted for a tick too long.** The kernel rounds a timeout up, and honours it through its last tick.
- **FUSE: before Linux 6.6, a write through the page cache was undone.** Its page was dropped and read again between the kernel's copy and its `WRITE`, and a mapping then dirtied it.
- **FUSE: a write-back zeroed the end of another node's write.** The page had been filled before the kernel heard that the file had grown.
- **FUSE: two hangs while raising `i_size`:** in an inode that the kernel had evicted, and behind a write-back that the raiser's own truncate held up.
- **FUSE: before Linux 6.16, a write-back overwrote another node's write.** It was queued in the kernel, behind a truncate or a sync, when its page was dropped.
