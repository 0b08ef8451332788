# The trash's new rules: a second reading

A model that had not written the change read it, and the seven tests that it changed.

| Test | Change | As strict? |
|---|---|---|
| `a_stopped_nodes_allowance_holds_nobody_up…` | The 1.5 s cover the calls that fit, and no longer the refusal. | Yes. To refuse beside a silent node was the bug. The time limit and the bound on the overshoot are the same. |
| `one_file_brings_back_only_the_directories_above_it…`, `a_stranger_lists_and_restores_only…` | A directory that a second restore adds to must have another `mtime`. | Yes. Those directories are named, a change is demanded, and all else is compared as before. |
| `a_directory_that_was_made_again_gets_the_entries…` | Of all before it, not only of the last. | Yes. The counts and names are still exact. |
| `the_oldest_trash_gives_way_first…`, `no_more_gives_way_than_is_needed…` | The volume is filled to 99.5%. | Yes, for the new threshold. `a_volume_that_is_97_percent_full…` guards its other side. |
| `a_user_gets_back_only_what_he_could_have_read` | The partial restore must exit with 1. | Stricter: `ls` runs only if it does. |

## The hints, between two releases

The change keeps hints in bytes of the inode that `c7713e51` has not used for that kind of file. A feature flag would have withheld the fixes from every existing volume until somebody turned it on. So each was held against all that `c7713e51` reads.

| Hint | What `c7713e51` does | If it is missing or outdated |
|---|---|---|
| A file's inherited age | Reads these bytes only in directories, and keeps them. | The file's own age counts, as before. |
| A file's state at its removal | The same. | Missing: `mtime` decides. Outdated: only the owner and root may restore. |
| A directory's restore | Its mark is neither a count of nanoseconds nor all ones, so it means nothing, and the next change replaces it. | A second run is refused, as before. |
| The directory of a file without a name | Reads a file's `parent` only under a prepared link, which overwrites it. | The file is relabelled when it is linked. |
| A bin's clock | Keeps it, and expires by the records' stamps. | Records last longer. |

**One meaning had changed,** that of a record's stamp, and [was restored](../decisions/trash-clocks.md).

On real mounts, one node of each release then removed and restored a tree in all 16 combinations of remover, restorer and command, and each tree came back the same. A node of `c7713e51` kept a record for its time that had been filed after the volume lay unmounted.
Both releases' `fsck --data` found the volume clean. The command of `c7713e51` cannot name the new reasons for leaving a file, and fails with "the work was interrupted" in their place.

## The model

`users_gain_nothing_and_lose_nothing_in_random_work` plays three users on three nodes, with deaths and skewed clocks. `ALLMEND_TRASH_SEEDS` raises its 20 seeds.
Fixes were taken out one at a time. Within 20 seeds it found the age by the remover's clock, the opening by the opener's clock, and the older directories of one name.
The later bytes of a withdrawn link took it 108 seeds. The other fixes were not tried in this way.
