# A preemption could return while its victim still had a key

## How it showed

With 300 seeds instead of 150, `a_fenced_node_writes_nothing_by_any_path_whenever_it_resumes` saw the victim write after `preempt_and_abort` had returned `Conflict` and the unit had been reset.

## Cause

`Conflict` promises that the victim's key is gone, or else the fencer's own. A fencer that is draining one of its own paths has only a variant of its key for a moment, and took that for its own fence.
The cluster was not harmed, since it reads the keys again after a conflict.

## Fix

Any key of the fencer's family but the candidate shows that it stands, and the eviction goes on.

## Test

`a_fencer_that_is_draining_a_path_of_its_own_goes_on_until_the_victims_last_key_is_gone`, in `iscsi/src/keys.rs`. The test above keeps its 300 seeds.
