# On Linux 6.12, a write outlasted the kill of its node

Open, and not traced to the end. It takes `--writable-mappings`.

## How it showed

In a guest with Debian's 6.12, `stores_become_durable_while_another_node_has_yet_to_hear_that_their_file_has_grown` hung. Its node was killed about nine seconds after the other had mounted, and its `pwrite` was still waiting three minutes later. It passes on 7.3.

## Probable cause

By reading only. That kernel writes back copies of pages, so the node waits for them by a read of its own, which takes the inode's lock. The held write has that lock.
No signal ends the wait, so the killed node does not exit, and nobody fails the write.

## Test

`scripts/test-in-guests 6.12 -- has_yet_to_hear_that_their_file`. It is not on the guests' list.
