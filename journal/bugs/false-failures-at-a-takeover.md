# Five false failures and answers at a takeover

Found by a tester (a model), under load.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 26 to 35 of 120 readers of an old file failed, if neighbours were saving beside it. | A walk saw a directory whose change was not durable. | A node that rejoins shows only what is durable of a directory, as an owner already did for other nodes' changes. | `a_job_goes_on_that_has_walked_past_a_strangers_lost_name` |
| After a kill in an upgrade, each append took 5 s for 30 s. | The successor did not know of the trusts. | Their id is noted first, and the 5 s are counted once. | `a_kill_in_an_upgrade_leaves_nothing_with_the_trustees` |
| `O_TMPFILE` failed its job. | It returned before its commit. | It is confirmed like any new file, and a successor simply repeats it. | `an_attribute_or_an_unnamed_file_is_made_once_whether_or_not_it_had_landed` |
| `removexattr` and `XATTR_CREATE` said `EIO`. | The repeated call met its own effect. | The deed's last state shows that it has landed. | the same |
| `getcwd` was old after an `fchdir`. | Only working directories were followed before the first call. | So are open ones. | `an_open_directory_has_its_new_path_when_the_successor_serves` |

For the first, to ignore a directory's times would have cost nothing, but a `stat` cannot be told from a walk's check. To wait after the reply is fixed would let it overwrite newer attributes in the kernel.

## The first fix made an answer stale

Seed 193 of the short campaign showed a name absent after another node's `mkdir` had returned. A listing now waited for its directory's last commit, and did so with the lock let go.
But `valid_until` still went by the older rule for what must be durable, and gave the answer a whole lease. A recall during the wait found nothing to forget. A directory's attributes had the same gap.
Both now ask `needed_to_show`. My first guess was the change to convoys that had come just before.
The test is `an_answer_that_has_waited_for_its_directorys_commit_may_not_be_cached`.
