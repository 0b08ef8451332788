# An exchange of two directories returned before both had their paths on another node

## How it showed

`a_directory_follows_those_above_it_…` in `tests/coherence/moving.rs` failed in 4% of its runs on a loaded machine. Just after `RENAME_EXCHANGE` had returned, a directory that was open
on another node had the path `x/y (deleted)`, so `getcwd` would have failed there. The path came back a moment later.

## Cause

The node walks to both new names at once. The lookup of one walk is sent to confirm the other directory's dentry, and contradicts it. The kernel then drops that dentry, even if the other walk has moved it
to its right place meanwhile. The node began to put it back, but told the mover that both had been followed without waiting for that.

That left 0.2% of the runs. A node that had not followed within 0.2 s dropped the dentry, even one that had its new name already, and then gave the same answer as one that had followed.

## Fix

The node notes for which directory's sake a walk has dropped a dentry (`note_drop`). Its answer about that directory's move waits until the dentry is back, within the same 0.2 s as before.
The walks themselves still do not wait for each other, since each can drop the other's dentry.

A node that is slow still drops a dentry that has the old name, but says that it is not done, so the mover asks again. It is done when it has followed, and all that it dropped on the way is back.
A node that is itself waiting in a rename answers at once, as before.

## Test

`both_directories_have_their_paths_when_an_exchange_returns` and `a_rename_waits_for_a_node_that_is_slow_to_hear_or_to_follow`, in `tests/coherence/moving.rs`.

## Cost

Such an exchange waits for up to two more walks on the other node. The rename of a directory waits for up to 2 s, instead of 0.2 s, for a node that has it and is slow to follow.
Meanwhile its kernel holds both parents, and every other rename between directories on that mount waits. A tester saw 1.85 s where six jobs kept a parent busy on the other node.
