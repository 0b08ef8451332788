# A reload failed the reads of a growing log

**Fixed.** Found by a tester (a model). It was in no release.

## How it showed

Jobs followed a log that another node appended to. Their reads said `EPERM` in the reload of the last old node of a cluster, each time, and in 3 of 5 reloads of several nodes at once.

## Cause

A successor fails the waiting reads of a file that has grown, unless [every extender has waited for it](a-false-end-between-two-nodes.md). It asks the members, and takes any doubt for "no".

- An old release does not name its node to the successor. No member could then say who else had gone since. Only another old member, which is believed, had hidden that.
- Any other node's orderly leave counted like a death, since it took along what it knew of killed extenders.

## Fix

Without a name, the members say whether any node has died in the last minute. And a node that leaves first tells the others of its killed and its waiting extenders, so its leave counts for nothing else (`fs/src/data/abandoned.rs`).
It seldom has any, and then sends nothing. A message at every leave would be a million when 1,024 nodes unmount.

Another fix was built: a leaver waits until the waits of its killed extenders have ended, which needs no message. But it took a node that vanished between two views for one that had left, and an unmount waited for silent nodes.

## Cost

A node that has something to tell waits for each member's answer, or its fence. The question has another form, within protocol 13. A node of an older release that leaves is believed, as it was then.

## Test

`a_reader_of_a_growing_log_goes_on_through_the_last_old_nodes_reload` and `nor_does_it_fail_because_a_bystander_leaves_meanwhile` fail without the fix. `nor_if_the_extenders_node_then_leaves` guards it.
One case of the test in `abandoned.rs` expected a leave to count, and now expects the opposite. Two new ones have a node that goes without being seen to leave, which still counts.
