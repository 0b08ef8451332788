# A takeover with many open files stopped every call for tens of seconds

Found by a tester (a model). With 40,000 open files, a bystander waited 25 s after a kill.

## Causes

The watchdog had hidden the end of each file, and to give one back takes three calls of the node's own. Programs waited for all of those.

Each of those calls also opens the root. Its release names no thread, so it was held back with the programs' requests. The kernel searches the waiting requests for each reply, and that took over 40% of the processor time.

## Fix

The node's own releases are answered at once. Programs wait 2 s at most for the sizes of the files that have no writer, and the rest follow while they run.

## A lock from the hidden end

A lock from `SEEK_END` was counted from the size that hides the end, so two nodes held conflicting locks. The request has only the sum. So a lock that starts near 4 EiB now gets `ENOLCK`, in a file that was open at the takeover.
The range is narrow, since some programs choose their bytes by a hash. The test is `a_lock_that_was_counted_from_a_hidden_end_is_refused`.

## What is left

Every file is still opened again before any call is answered. With 100,000, a bystander waited 33 s, in a development build on an overloaded machine. No release build was timed.
Until its size is back, `statx` with `AT_STATX_DONT_SYNC` shows 4 EiB.
That does not ask the node, and the only other choice is [a false end of file](a-false-end-between-two-nodes.md).

## Tests

In `tests/rejoining/descriptors.rs`: `a_takeover_leaves_none_of_its_own_closes_waiting` and `a_successor_serves_before_it_has_lowered_every_size`.
