# Files were freed while a mount that had them open waited for its successor

Found by two testers (models).

## How it showed

A job got `ESTALE` for an open file that had been replaced while its node was away, on a volume that was 1% full. It took an `rm -rf` on the replacing node, or `features enable` after the nodes had joined.

## Cause

After a fence every deleted file is spared, which fills the ledger. A full ledger gave up all that had not been seen open, and a file that is unlinked after the fence never has. If other calls filled it again at once, it gave up the rest too.

A node that joins a volume without `racks` states no traits. Once the feature was on, that was read as "does not rejoin".

## Fix

The keepers keep the rows of a dead node that rejoins for 60 s, as they do for one that lingers. A full ledger asks them about each file, and frees only those that no dead node had or made. No message is new.
Sparing still does not rest on those rows alone, since a keeper that is older or has joined since lacks them.

A cached lock looks like a pin, so the dead node may seem to have had a whole tree. Then an eighth of the ledger stays with the files that were unlinked first. To make the `rm` wait instead would stop every deletion on a healthy node for up to a minute.

A node that rejoins takes one that has stated nothing to rejoin too.

A review saw that any round of calling in space freed them all, even one that came only because the groups were busy. Now only a round after one that has found too little does (`they_stay_if_space_is_called_in_and_none_is_lacking`).

## Cost

One question to a keeper for each file that a full ledger frees in that minute. A dead node's rows take memory until the first change of the view after it.

## What is left

An open file can still be freed if it is unlinked after thousands of others that the absent node had cached or made.

## Test

`nor_those_that_lose_their_names_after_the_fence` and `they_are_kept_for_a_node_that_has_joined_before_the_volume_got_its_features`, in `crates/fs/tests/fs/successors.rs`.
