# A scrub said "no damage was found" of what it had never looked at

Found by a tester (a model), in three ways.

| How it showed | Cause | Fix |
|---|---|---|
| After a snapshot's scrub was stopped, that of the original passed 8 damaged files of 8. | The saved place was named for the volume and the inode, which a copy shares. | The name also has the LUN's name, number and portals. A copy of a stand-in disk keeps even the LUN's name. |
| A damaged quota file or page of counters passed. | The walk had steps only for what has a name. | Steps for the quota file, the trash file, and each slot's ledger and counters. |
| Files in the trash, or being appended to, got no sums, and later damage was read as data. | The filling gave up on them, and its caller took that for done. | It writes the file back first, and loads a trashed one. |

The rule behind all three was that a step could end early and say nothing. An outcome now lists what was skipped, and the command then exits with 8.
That also covers sums with no room, and a directory whose inode goes bad between its own check and that of its entries, which a review found.

The view, the control sectors, the journals' heads and the table of bad sectors were not looked at either, though a damaged table stops every node at its next reading.
`a_flipped_bit_or_an_unreadable_sector_of_any_kind_is_found_by_both_tools` now tries 22 kinds of place.

No lock covers a slot's pages, and a dead node can leave one torn until its replay. To look several times would have made a timeout into proof.
So a page counts as damaged only if it is bad before and after a reading of the slot's journal that does not find it.

**Cost:** a scrub writes back a file that lacks sums, and reads one more block or more for each slot. A change of portals makes it begin anew.

**Tests:** `the_scrub_of_a_snapshot_leaves_no_place_for_that_of_its_original`, `the_files_and_pages_that_have_no_name_are_checked`,
`a_directory_that_is_spoilt_before_its_entries_are_checked_is_not_passed_over` and `so_it_does_to_one_that_is_being_appended_to_and_to_one_in_the_trash`.
