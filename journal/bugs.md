# Bugs that tests found

What it was, what found it, and why earlier tests had not.

- **Journal: a release did not commit the freeing of a clean block.** A forget names no owner, and only a dirty block's is known, so a crash could undo a change after its lock had gone elsewhere. Found by the journal's model test on its first run; the single cases freed only dirty blocks. Test: `a_release_commits_the_freeing_of_a_clean_block`.
- **Journal: `close` returned with a write to a freed block still in flight.** Found by reading, on a wrong guess about a failing seed (whose cause was the model handing its own marker block out as free space). Random seeds seldom make a home write outlast two more round trips. Test: `closing_waits_for_a_write_to_a_freed_block`.
