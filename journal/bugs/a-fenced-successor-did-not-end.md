# A successor that was fenced while it took over did not end

No answer was wrong, but every call on that mount hung until its supervisor was killed.

## How it showed

Once, in the promise checker's scene `rejoin` with every load, on a machine with a load of 200. A successor was paused until it was fenced, between "joined" and "mounted".
On waking it logged "trying again", and nothing more. Seven others that were paused there on purpose were replaced as they should be.

## Cause

A takeover makes calls on its own mount. If the process exits during one, that thread sleeps until somebody answers, and `waitpid` does not return before then.
That was known for a node that serves: its watchdog reports the end, and the successor fails those requests. But a watchdog reports only while it is in charge, and until "mounted" the predecessor's is.
So the supervisor heard of nothing, and started nobody who could answer. A `kill -9` at that moment did the same.

The deliberate pauses missed it since those calls take under a millisecond of the takeover. A failpoint in the node's own `stat` shows it every time.

## Fix

**A node has ended when it can run no more,** by `/proc`, which is the test that a successor already made of its predecessor. The supervisor looks every 50 ms at a node that has not served yet, or has said that it exits, and every 3 s at any other.

To have the supervisor fail those requests itself would have made it a second reader of the device. To trust the node's word that it exits would have left out the kill.

A node whose event loop hangs is [killed by its watchdog](a-false-end-between-two-nodes.md), once that has been told of the fence.

## Test

`so_does_one_that_ends_in_a_call_on_its_own_mount` in `tests/rejoining/survivors.rs`, for a kill and for a fence.
