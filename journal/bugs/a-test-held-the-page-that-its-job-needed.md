# A test held the page that its job needed

## How it showed

The CI failed on `bc043f5e`, after it had passed twice on the same code. In `lmdb_keeps_the_last_commit_of_a_node_that_has_died`, the victim never finished its commit.

## Cause

The test held every write-back, so that the victim's stores would die with its node. The node starts a write-back every 0.3 s, and the kernel lets nobody store to a page while it is being written.
If one began in the few milliseconds of the commit, the victim's next store waited for the test, which waited for the victim. With 0.15 s between LMDB's calls, the test failed like that at the first try.

## Fix

The test stops the node before it starts a write-back (`fuse.stores.before_round`), and waits until it has stopped there. What it asserts is unchanged. It passes with the slowed calls too.
