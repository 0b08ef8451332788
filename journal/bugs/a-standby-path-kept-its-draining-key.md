# A path in standby kept its draining key

## How it showed

Found by an independent tester who was trying to break [an earlier fix](a-fence-missed-a-write-that-its-victim-was-draining.md), which brought it. A node drained through controller 1, which restarted into standby while controller 0 came back.
All seemed well. When the node died, much later, its fence needed a reset. On an array that refuses those, its files waited for 181 s. No data was lost.

## Cause

A drain goes on only once its path has been vetted, and in standby it cannot be. Another path took such a key away only if it had writes in doubt, or the node was leaving. Otherwise it stayed, and a fencer trusts no preemption of a draining key.

## Fix

A path that has its draining key and cannot read is always drained from one that works (`iscsi/src/registrar.rs`). It then registers anew. This is the usual drain, which `tools/models/paths.pml` already lets begin at any time.

A path that stayed down kept its draining key in the same way, which was found in reading. It is now drained too, once a list of the keys has shown that key.

## Test

`a_path_that_comes_back_in_standby_does_not_keep_its_draining_key` and `a_path_that_stays_down_does_not_keep_its_draining_key`, in `crates/cluster/tests/simulated/failovers.rs`.

## Cost

One more drain and login in those cases.
