# A dead reader's row hid a file's creator, and synced data was lost

Fixed. It broke B1, B4, B9, C1, C10 and C13, on mounts with `--rejoin`. `13624fb9` has it.

**Found by** a tester (a model), by chance under random faults, and then with one kill and one clean unmount.

## How it showed

1. A creates files, and R and S read them. R is killed, and its successor joins.
2. S evicts its locks. Within a minute of the death, the successor unmounts.
3. W changes the files, and A is not recalled. A showed the old mode of 48 files in 188, for good. Where W had appended and synced, A's next append destroyed those bytes.

## Cause

A table with no row for a new file's key means that its creator may have it. A first keeper used that to save a row: when a creator was left alone, it dropped it, and had the other keepers do so.

But keepers differ in the rows of the dead. Those that have seen a rejoining node die keep its rows for a minute, and a newcomer has none. So a newcomer found the creator alone, and left the other keepers with only the dead reader's row.
One of those then took over. Its table was not empty, so it took the creator to have let go.

The locks' campaign had no node that rejoins, and the model of the keepers has no born keys.

## Fix

Both in `keeper/arbiter.rs`. Either is enough, and each covers for a node of an earlier version in the other's place.

- **Only a member's row shows that the creator has been dealt with.** All keepers agree on those, since no message arrives ahead of its sender's view.
- **No keeper drops a creator's row by itself.** It tells a creator that is left alone that it is listed, and the row ends with that node's release, like any other.

While a cluster has two keepers of an earlier version, they can still do it between them.

## What it costs

One lazy message when the last reader of a file goes, and an answer if the creator no longer has it. A creator that still has the file keeps its row, at three keepers, for that long.
A file that only a dead node had is asked of its creator again.

## Tests

`a_creator_is_recalled_though_some_keepers_remember_a_dead_reader_and_others_do_not` plays the scene, and `a_table_that_lists_only_a_dead_node_leaves_the_key_with_its_creator` the part after an earlier version's keeper. Both fail without the fix.
The campaign now also runs with nodes that rejoin.
