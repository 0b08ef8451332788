# A test stopped the owner of the root directory, and waited for it

## How it showed
`only_a_change_of_contents_waits_for_a_stopped_node_that_had_merely_read` hung until it was killed, and left no logs. On four cores beside eight busy loops, that was one run in fifteen.

## Cause
A fault of the test. Its workers begin by making their homes in the root directory, all at once, which can make any node that directory's owner for the next 1.5 s.
An owner has not merely read: every lookup there waits for it until it is fenced, and this test puts that off for ten minutes.
In 60 runs that asked beforehand, the four in which the sleeper was the owner all hung, and no other did.

The logs were lost because the harness prints a test's output only when it ends, and the program's time limit came before the farm's.

## Fix
The test stops the sleeper only once no other node turns to it for a name in the root. Its load, limits and assertions are as they were.

When a farm's time is up, or the program gets `SIGTERM`, the logs and the kernel stacks of the waiting threads go straight to the standard error (`tests/common/hangs.rs`).

## Test
The same test.
