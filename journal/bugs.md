# Bugs that tests found

What it was, what found it, and why earlier tests had not.

- **Journal: a release did not commit the freeing of a clean block.** A forget names no owner, and only a dirty block's is known, so a crash could undo a change after its lock had gone elsewhere. Found by the journal's model test on its first run; the single cases freed only dirty blocks. Test: `a_release_commits_the_freeing_of_a_clean_block`.
- **Journal: `close` returned with a write to a freed block still in flight.** Found by reading, on a wrong guess about a failing seed (whose cause was the model handing its own marker block out as free space). Random seeds seldom make a home write outlast two more round trips. Test: `closing_waits_for_a_write_to_a_freed_block`.
- **Cluster: 512 nodes on one address ran out of ports, and suspected each other for good.** Binding a source address before connecting takes a whole port, of 28,000; and every suspicion opened a connection to every member. Found by the first run of 512 real processes; the simulator has neither a limit on ports nor a cost for CPU. Test: `choosing_a_source_address_uses_up_no_port`; the flood shows only in `examples/members.rs 512 32 0`.
- **Cluster: a node could not unmount while it was failing to replay a damaged journal,** and `fsck`, the cure, needs everyone unmounted. Found by reading; no test had a replay that fails for good. Test: `a_journal_that_cannot_be_replayed_keeps_its_locks_but_nobody_from_unmounting`.
