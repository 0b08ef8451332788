# An exchange of two directories returned before both had their paths on another node

## How it showed

`a_directory_follows_those_above_it_…` in `crates/cli/tests/moving.rs` failed in 4% of its runs on a loaded machine. Just after `RENAME_EXCHANGE` had returned, a directory that was open
on another node had the path `x/y (deleted)`, so `getcwd` would have failed there. The path came back a moment later.

## Cause

The node walks to both new names at once. The lookup of one walk is sent to confirm the other directory's dentry, and contradicts it. The kernel then drops that dentry, even if the other walk has moved it
to its right place meanwhile. The node began to put it back, but told the mover that both had been followed without waiting for that.

## Fix

The node notes for which directory's sake a walk has dropped a dentry (`note_drop`). Its answer about that directory's move waits until the dentry is back, within the same 0.2 s as before.
The walks themselves still do not wait for each other, since each can drop the other's dentry.

## Test

`both_directories_have_their_paths_when_an_exchange_returns`, in `crates/cli/tests/moving.rs`.

## Cost

Such an exchange waits for up to two more walks on the other node.
