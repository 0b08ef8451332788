# Mounts and names, checked against `4eb8f01`

Mounts on loop devices, single-user mounts, seals, and the new rules for moved directories changed many tests. Somebody who wrote none of that read each change, and then tried the product beside the previous release.

## Is each changed test as strict?

| test | change | verdict |
|---|---|---|
| `a_directory_that_is_exchanged_from_under_an_rmdir…`, `a_name_is_moved_by_another_node_while…` | The node is kept from hearing of the move. | That keeps the old race. But it left out the ordinary case, in which the node now walks to the old name. **Both cases run now.** |
| `the_owner_of_a_withheld_file…` | It waits for the owner's lookup, not his `SETATTR`. | As strict. |
| `an_owner_may_change_a_withheld_file…` | The owner's `O_PATH` open may wait for the lock. | Weaker, with cause: not to wait took a second inode. The outcome is checked as before. |
| `a_second_user_who_opens_only…`, `a_withheld_file_keeps_its_inode_in_a_sticky_directory`, `so_can_one_that_only_a_path…`, `no_directory_gets_a_new_time…` | Expected failures must now pass. | Stricter. |
| `a_freed_file_that_no_node_remembers…` | It wants `ESTALE`, where an expected failure wanted the true time. | Stricter than before: an old time now fails it. |
| Those that use `judge_users` | They leave out mounts that now refuse other users. | With cause. Another test demands that refusal. |
| Every scenario's long run | It left out the three single-user kinds. | **Lost without cause** where only root calls. **Restored** for those. The long run itself was not made. |
| Three tests of groups in ACLs and of `CAP_FOWNER` | Deleted with the guesses that they were written for. | **Lost without cause,** since the long run had them on ordinary mounts too. **Restored** under `judge_users`. |
| `rare_calls.rs` | Other users' calls on a single-user mount were taken out. | They are refused, but a `write` to a handed descriptor is not. **Added:** a change either clears the set-ID bits or is refused whole. |
| `set_group_id_in_a_namespace.py` | Replaced by a test of `write` alone. | **`truncate` is restored.** The script still fails on the removal of an ACL, but there ext4 differs from its control, tmpfs, just as we do. |
| `capabilities.py` | Replaced by `privileges.rs`. | Stricter. |
| `syncing.rs` | `syncfs` must be durable, whether or not the node was told. | Stricter. |
| `a_job_that_has_nothing_open…` | A race that could not fail became a test of `--seal`. | Stricter there. Without `--seal` the directory is open on purpose. |
| The last test of `set_aside.rs` | It no longer expects the forged inode's loss of space. | With cause: only an earlier release leaves such an inode, and a new test crashes for real. It now also checks the bytes. |
| `known_bug` | Under nextest it has no patience of its own. | As strict, though slower: a hang fails after 30 minutes, not 3. `known_race` could never fail. |
| `a_rename_among_directories_that_others_rename…` | The seed must pass. | Stricter in form. But the login has changed since, so the seed takes another course and may no longer meet its race. |

## On real mounts

Linux 7.3, with development builds.

| what | outcome |
|---|---|
| `umount` (plain, `-l`, `-f`), `SIGTERM`, `SIGKILL` and the end of the PID namespace; on a node that is well, paused, dead or without its disk; with four kinds of job. 112 cases with each release. | **`umount -l` hung on a paused node.** [Fixed](../bugs/the-last-unmount-waited-for-ever.md). Plain `umount` waits for such a node in both releases. |
| The PID namespace ends while its node leaves | **It never ended.** Fixed with the above. |
| `umount -f` of a paused node with a dirty mapping | **It could exit with 0,** in both releases. [Fixed](../bugs/leaving-lost-stores.md). |
| The tests of an ordinary user's mount, under load | **One went by an old mode in a third of its runs,** which `4eb8f01` never did. [Fixed](../bugs/a-users-mount-goes-by-an-old-mode.md). |
| Four portals with long names | **`syncfs` was not heard.** [Fixed](../bugs/syncfs-makes-nothing-durable.md). |
| `umount` with the disk paused | It returns at once. **The manual said that it waits until all is durable,** and no longer does. |
| Crossing renames of directories, with users' jobs below and busy parents | No wrong path, `..` or file. **`getcwd` fails more often than it used to be wrong:** [the numbers](../bugs/getcwd-on-a-paused-node-shows-the-old-path.md#how-often). |
| Nine calls in sticky directories, on files of a paused node | As before. |
| 64 mounts at once; Ctrl-C and kills of `allmend up` and its group; 270 mounts ended in six ways, and 90 killed as they started | All 64 had a loop device. No device stayed in use, and no process was left. Free devices stay in `/dev`, and are used again. |
| `syncfs` with up to 300 dirty mappings and then a kill, 20 times, 6 of them after `umount -l` | Nothing was lost. |
| Lines in `fstab`, failed mounts, remounts, bind mounts, `df`, `findmnt`, `status`, `top` | Right. A filter by `fuse.allmend` misses the new type, as the changelog says. |
| Docker's capabilities with `SYS_ADMIN`; no `CAP_MKNOD`; no `/dev/loop-control`; a read-only `/sys` | Each mounts, replaces a dead mount, and says what it lacks. |
| `examples/render-farm` | All frames were right. |

## A second reading of the restored tests

Somebody who did not write them read the changes of "Restore what changed tests had lost, and record how often getcwd fails". None is weaker.

- `names.rs` and `removing.rs` keep their old scenes and add one each. `privileges.rs`, `rare_calls.rs` and `rights.rs` only add demands, and `moving.rs` an expected failure.
- Each scenario that moved to `judge_users_on` runs on the same kinds of mount as before. The others gain three kinds in a long run, which this reader did not make either.
