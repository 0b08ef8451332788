# A repair left an inner quota outside the trash and the quota around it

**Fixed.** A tester (a model) found it at `13624fb9`.

## How it showed

A show had a quota, and so had its directory `sim`. One bit flipped in the show's inode. After the repair the operator moved the files back from `lost+found`, and gave the new directory a quota and a trash.
Below `sim`, `rm` then deleted for good and the show passed its limit, while the limit of the lost directory still gave `EDQUOT`. `fsck` and `scrub` found nothing.

## Cause

Where a quota lies is stored twice: in the label of its top directory, and as `outer` in its record. Nodes go by the record. The repair relabelled the top and left the record, and no check compared the two.
A later walk looks only at the records whose `outer` is its old label, so it skipped that one for good.

## Fix

`Quotas::compare_nesting` holds each record against its top, and a repair rewrites the quota file. It waits a round while the top itself is being relabelled.
The two may rightly differ during a walk, and while the top is in the trash, since a restore changes the record first. Neither is judged.

A volume that an earlier repair left like this is found and mended by the next one.

Another way was to have each walk look at the top of every record. That would mend such a volume only at the next `quota set`, and would cost every walk up to 4,032 inodes.

## Cost

None to a node. A repair can take one more round.

## Test

`afterwards::quotas_and_trashes_work_after_the_repair_of_any_block` and its two siblings, in `crates/fsck/tests/damage/`. The earlier tests of repairs asked only whether `fsck` then called the volume clean, and it could not see what it did not check.
These damage each kind of block, repair, and then hold every directory's limits and trash against what the tree implies.
