# A test waited for a node whose mount another namespace held

## How it showed
`sigterm_and_umount_leave_cleanly_with_everything_written` gave up waiting for a node to exit, in 4 of 119 runs on a shared machine.

## Cause
A fault of the test. Some other program had made a mount namespace meanwhile, which has a copy of every mount. The volume was thus still mounted, and the node was right to stay.

## Fix
`Node::unmount` also replaces the directory under the mount, which detaches the copies in all namespaces. The node is still sent no signal.

## Test
The same test, which now makes such a namespace itself.
