# `rm` said `ENOSPC` while a node that had only read the files was paused

## How it showed

Found by an independent tester of space and recovery. One node had run `ls -lR` over 6,000 files, had none open, and was paused. `rm -rf` on another node failed for some dozens of them, on a volume that was all but empty.
The log said that too many deleted files were still open.

## Cause

A node whose lease is void may have open whatever it had cached, so none of those files can be freed before it is fenced or wakes. They counted against the remover's limit like files that are known to be open,
and a call was refused as soon as one sweep had not helped.

## Fix

A sweep notes which orphans are only *in doubt*: no node has said that it has them open. Those are no reason to refuse a call, which waits instead (`fs/src/space/room.rs`). That covers a node that has just woken too,
and has yet to give up its void locks. If the silent node cannot be recovered, the call fails with `EIO`, as others that need it do.

## Test

`files_that_a_paused_node_had_only_looked_at_do_not_count_as_open`, in `crates/fs/tests/fs/ledger.rs`.

## Cost

A user who is really at his limit with files open on other nodes gets his `ENOSPC` only once every member is active. A sweep asks twice about a file that is open elsewhere.
