# A lone node that was stopped in its reload got no successor

Found by [a tester (a model)](../checks/testers-after-88b82143.md#finds). Calls waited until the node was resumed.

## Cause

A watchdog kills a stopped node once it hears of its fence. But nobody fences a node that has left the view, or is alone in it, and the successor waits for its end.

## Fix

A node that has handed over can only end, like a fenced one. Its watchdog sees that in the tables, and treats it so once its lease is out.

## Test

`so_does_a_lone_node_that_is_stopped_as_it_leaves_in_a_reload`.

## Cost

None.
