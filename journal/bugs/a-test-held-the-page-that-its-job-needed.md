# A test held the page that its job needed

## How it showed

The CI failed on `bc043f5e`, after it had passed twice on the same code. In `lmdb_keeps_the_last_commit_of_a_node_that_has_died`, the victim never finished its commit.

## Cause

The test held every write-back, so that the victim's stores would die with its node. The node starts a write-back every 0.3 s, and the kernel lets nobody store to a page while it is being written.
If one began in the few milliseconds of the commit, the victim's next store waited for the test, which waited for the victim. With 0.15 s between LMDB's calls, the test failed like that at the first try.

## Fix

The test stops the node before it starts a write-back (`fuse.stores.before_round`), and waits until it has stopped there. What it asserts is unchanged. It passes with the slowed calls too.

## The second time: a single store

The CI failed on `88b82143` in the guest of 6.12. In `a_node_without_its_disk_loses_the_pages_that_lie_behind_a_dirty_one_and_keeps_the_store`, the test's only store never ended.
Its thread slept in `fuse_wait_on_page_writeback`, below `do_wp_page`. So the page was mapped and clean: this was the store's second fault.

### Wrong guesses

- **The node's clock had started a write-back,** as above. That would have had to fall into a few microseconds. With the rounds held, the test hung just as often.
- **The watchdog was stuck,** since the report showed two of its children on that page's lock, a minute after the node had been killed. But a farm whose time is up kills the watchdog too, which is [a known race](killed-node-waited-for-its-own-reply.md).
  With only the node killed, a job in that very wait ended after 24 ms, on 6.12 and on 7.3.

### Cause

The first fault dirties the page, and then calls `balance_dirty_pages` before the instruction is tried again. A FUSE mount has a strict limit of its own, of which 6.12 seems to give a new mount nothing.
So that call starts the flusher, and sleeps. The page is sent with its old bytes, the test holds that, and the store waits for it.

A thread makes that call only at its 32nd dirty page. But it is also charged with the pages that threads had dirtied before they exited (`dirty_throttle_leaks`), on any file system.
So the outcome depends on what the guest has run before, and guests take their tests from one list, by chance. The names of these functions come from knowing the kernel, and only the effects below were measured.

This loop in the guest keeps such a debt, with a loop device on a file in `/tmp`:

    while :; do dd if=/dev/zero of=/dev/loop0 bs=4k count=200 conv=fsync; sleep 0.05; done

| On 6.12 | Hung, with the CI's stack |
|---|---|
| The old test, without the loop | 0 of 1 |
| The old test | 2 of 2 |
| With the node's rounds held | 2 of 2 |
| With the mount's `strict_limit` off as well | 0 of 2 |

### Fix

`Node::hold_background_saves` does both, and every test that waits for a store while write-backs are held up calls it: those that held them by a failpoint or by a file's lock, and those that held only the rounds.
The limit stays on in all other tests, as it does for users. Beside that loop, the 65 listed tests that are likeliest to store to a mapping passed on 6.12.

The test has become stricter. A round used to send its page before the lease ended, and 6.12 drops a page that has been sent without waiting. Now the page is still dirty then, and the test demands that its write-back arrives.

To store first and hold afterwards was not chosen: the tests of lost stores would then fail whenever the flusher came in between. Another program's `sync` can still fall into the store's few microseconds.

## A third test, with the same cause

`a_store_becomes_durable_by_itself` makes three stores, waits for a write-back after each, and kills the node. It takes each write-back for a round, so that the first round must be over.
Beside the loop, on 6.12, it lost its store. The node was killed 0.31 s after its mount, in which time only one round fits. So the kernel had started the others, and the node had not had its second.

With pauses of 10 to 50 ms in the loop, it failed in 1 run of 20. It now turns the strict limit off, so that only the node can have sent the page, and passed 20 of 20.
