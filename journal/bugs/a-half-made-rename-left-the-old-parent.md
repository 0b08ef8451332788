# After a kill in a directory's rename, `..` led to its old parent

Found by a tester (a model), in 21 of 22 tries. It lasted up to 67 ms.

## Cause

The tables had the new name, and the kernel the old. The node was walking to the directory, but went by the tables meanwhile, so no call waited for that.

A review then found a second fault, from [finishing such renames](a-change-under-way-failed-its-job.md). The successor took the directory under the new name for one that the rename replaces, and marked it dead. It followed no later move.

## Fix

The directories under the rename's two names count as astray until a walk has reached them. A rename that the tables already have is not entered again.

## Tests

In `tests/rejoining/names.rs`: `one_whose_rename_stays_in_doubt_does_not_lead_to_its_old_parent` and `a_directory_whose_rename_a_successor_has_finished_follows_later_moves`.
