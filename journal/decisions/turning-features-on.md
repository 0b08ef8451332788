# Turning a feature on while the volume is mounted

## The problem

`4eb8f01` ignores a field that it does not know, and counts every lease as 500 ms. So a newer node may state a longer lease, or trust the absence of a mark, only once no such node can be a member.
The superblock had flags for this, but nothing set one safely on a mounted volume.

## Options

| Option | Verdict |
|---|---|
| Write the flag and tell the members, as `77fbcece` did | An older member goes on writing, and its replay refuses every dead node's journal. |
| No flag: each node looks at the members' protocols | An older node can join at any later moment, and an older `fsck` or `fence` is no member at all. |
| One flag, set after a check of the members | Members hear of it at different times. One would trust the absence of a mark that another does not write yet. |
| A flag, and then a record in a hidden directory | Right for quotas. But leases and fences lie below the file system, and a recoverer cannot read a directory that the dead node may hold. |
| **Two flags:** *announced*, and then *active* | Chosen. Both are in the one sector that every program reads first. |

It shares its lock, its telling of the members and its way to a mounted node with `allmend grow` (`fs/src/admin/`).

The announcement is an incompatible flag and not a read-only one, because the older `allmend fence` heeds only those.

## If the command's node dies

A tester (a model) read that a death after the last write left the feature "on" while the members went without it. A member that knows of an announcement now reads the superblock twice a second until the feature is active.
Test: `members_take_up_a_feature_whose_enabler_died_before_telling_them_that_it_is_on`.

A death after the first write keeps older releases out, though the command never succeeded. No order of writes avoids that: one of them must keep those out, and the command can die before it reports so.

## What is left

An older node that joins between the check and the announcement is a member of a volume that it cannot recover others on. The command finds it at its second check, names it and activates nothing.
The announcement is not taken back, since a node treats a flag that has gone as damage. The window is one reading of the slots long.

## Requiring the features of 0.2.0

Without them a dead node's mappings could show old bytes, and new files had no checksums. So a fresh, writable mount refuses such a volume, and names the command. That lists only what is lacking, since `all` would also shut 0.2.0 out.

The plan was to delete what a node does without them. Most of it has to stay. A running mount must outlive a reload and a takeover on such a volume, and a read-only node and `features enable` itself join it. None of these may write what its flags do not announce.
What went is every path that took a missing flag for a member that does not speak protocol 10: the old notice of a new owner, and the gates on the clerk, on questions to keepers and on the holders of a moved directory.
On the side of data, four conditions stay for such a running mount: no sums are made, none is filled in, writes are read back, and no block is retired.
To have a successor enable them by itself was rejected: that cannot be undone, and nobody has asked for it.

## Tests

`crates/fs/tests/fs/features.rs` kills or delays a node at each of ten steps. `tests/recovery/upgrades.rs` uses a real build of `4eb8f01`.
