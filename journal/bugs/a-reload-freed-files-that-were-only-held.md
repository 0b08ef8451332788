# A reload freed files that were only held

A tester (a model) [held files with `O_PATH`](../checks/upgrades-and-tools-at-0ffce882.md#finds), removed them on another node, and reloaded the holder's. They were freed.

**Cause.** A node that has left holds nothing, and its trustees know only the files that were opened.

**Fix.** A sweep that meets an upgrade takes its question for unanswered, as it does beside a silent node. It learns of the upgrade as a rename does, which costs no message while there is none.
A trustee could have answered that it holds everything. But then a shortage of room could not take those files back.

**Cost.** Removed files that other nodes have heard of stay until the upgrade ends, unless room is short. After a member has gone, a sweep asks the keepers once, and waits up to 0.1 s for that.

**What is left.** The sweep of an older release still frees them.

**Test.** `a_file_that_is_only_held_outlives_a_sweep_during_an_upgrade`, in `tests/rejoining/in_passing.rs`.
