# A wrong clock showed private files

**Found by** a review. A file was removed from a private directory, which was then opened on another node. If the remover's clock was ahead, or the opener's behind, a stranger could restore the file.

**Cause.** The two events were stamped by two clocks, and compared.

**Fix.** An opening is stamped with the latest time of day that any member has, or that any bin's record bears. The first member gathers that, and each answer serves for two seconds.

To keep the permissions of the whole path in each record would need no clock. But every removal would read all directories above it, and the format would change. It was not built.

**Cost.** On a volume with a trash, a directory's move or wider mode asks the first member once in two seconds, and waits up to 0.4 s for a paused node. While a clock is ahead, what is removed for as long after an opening is shown only to its owner, its remover and root.

That missed a wrong clock if its node did not answer, if it was set within the last two seconds, or if its node had gone before filing the record. Such a clock is now [outvoted at the removal](a-wrong-clock-restores-an-older-version.md), where there is anybody to do so.

**Tests.** `what_was_removed_before_an_opening_stays_secret_whatever_the_clocks_show` and `nor_does_a_wrong_clock_show_it_whose_node_leaves_at_once`.
