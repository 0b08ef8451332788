# A hung controller held up calls that had nothing to do with it

**Open.** A fix for commits was built, and has been undone.

## How it showed
Found by `allmend torture --controllers 2`, which saw a bystander wait 6.4 s, and once 11.6 s. The stand-in disk was then changed, so that a write that is past recall goes on while its controller hangs.

A later wait of 2.54 s had [another cause](one-reset-led-to-a-storm-of-them.md).

## Cause
Such a write may land at any later time, so its place must not be written again until the array says that it has ended. A drain ends when the last write of its path has, so all that were in flight there wait for the one that is held.

- **A commit.** The node's later commits wait behind it. Giving up a lock takes a commit, so other nodes wait for what this one has changed.
- **A heartbeat.** The next one goes to the same sector, and must not be undone by the last. The node's lease runs out, and its own calls wait.
- **A block's home, or a file's data.** Another node may write there next, so its lock must stay. The blocks that went home in one batch with it wait too, and so does the checkpoint.

A fence does not help, since the replay must wait for the same write.

## What was tried
`de6d1a1` sent a commit again at once by another path, and took it for durable when that attempt was answered. Only the next change of those sectors waited for the first attempt. The argument was that both attempts have the same bytes.
It was undone for three reasons.

1. **It could lose confirmed data.** The drain goes on to abort the first attempt, and SCSI does not say what an aborted write leaves in its range. A controller that had taken half of the data into its cache may drop those
   sectors, or put back what was there before. That would come after the second attempt had been answered and `fsync` had returned, and a replay stops at the damaged commit. The stand-in disk does no such thing, so no test showed it.
2. **It broke [P6](../../tests/promises/list.md),** by which no write is sent again while its first attempt could still land.
3. **It only put the stall off.** An independent tester of the failover let the node go on for one lap of its ring. The next commit then waited for the held one, and other nodes waited again for files that had long been closed.

Writing the commit a third time after the drain would not mend the first: the node may die before it does. A safe fix must put the second attempt in *another* place, where the replay also looks. That is a change of the format, and has not been built.
It would leave the other two kinds of write as they are.

## Test
The harder fault is `hangs_hold_writes`. Half of the simulator's seeds have it, and so have the failover tests of the initiator and of the cluster. `torture` does not set it, since it bounds every wait.
`writes_that_a_hung_controller_holds_delay_only_their_own_callers` checks who waits.

In `crates/fs/tests/fs/open_bugs.rs`, `a_commit_that_a_hung_controller_holds_keeps_nobody_from_other_files` and `a_checkpoints_write_that_a_hung_controller_holds_keeps_nobody_from_other_files` are expected to fail.
