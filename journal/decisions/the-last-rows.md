# The last rows: which prices were paid

[A second reading](../checks/second-reading-of-the-last-rows.md) left rows open whose levers had a price. The ruling was to pay it, even if it is a refused call or a failed job, unless the fix brings a worse bug.

| Line | Outcome | Price |
|--:|---|---|
| 101, 69 | [Fixed](../bugs/a-node-served-without-its-read-gate.md) | A mount is refused beyond the machine's groups of fanotify. |
| 21 | [Fixed](../bugs/pages-stay-behind-a-busy-one.md#after-umount--f) | A search of all mappings after `umount -f`. Each `open` has become cheaper, and fewer jobs are killed. |
| 30 | Both corners [had been fixed](renames-take-turns.md#the-last-two-corners) since the reading. A third [was found and fixed](../bugs/mounts-of-containers-were-not-found.md). | |
| 35 | The reload had been fixed likewise. **Open** for `O_PATH`, FIFOs, devices and `--export`. | |
| 100 | **Open.** The lever brings a worse bug. | |
| 111 | **Open.** Nothing new was tried. | |

## The size of 4 EiB

The lever is to raise no size on a dead mount, and to keep the gate shut. It has been [built and taken out once](read-gate.md#on-a-dead-mount), for its `EPERM`. The ruling would accept that error.

But a raised size stays by itself, and a gate lasts only as long as a process holds it. Whoever clears up after a dead node, or stops its container, ends that process. `copy_file_range` and `sendfile` then find the old end, and a copy ends short with status 0.
That is a wrong answer to `cp`, where the old one takes `AT_STATX_DONT_SYNC` or `FIONREAD` on a mount whose every other call fails. Each dead mount would also keep one of the groups that a new mount now needs.

The lever was not built again. After `umount -f` the mount is in just that state, so the worse bug can be seen there: `after_a_forced_unmount_it_finds_none_without_the_watchdog_either` is expected to fail.

Another lever would have the kernel mark each open inode as bad, by a lookup that gives it another type. By memory of the source `statx` then fails too, but every call says `EIO` in place of `ENOTCONN`, and `FIONREAD` stays. The watchdog would have to make calls on the mount. It was not built.

## Paths without an `OPEN`

The lever is to repeat each rename on every node that has looked the file up. Publishing a frame that another node has only seen would then take the cluster's one turn, and wait for that node.
`a_file_that_no_other_node_has_open_is_renamed_without_the_turn` forbids just that. It was not built.

## Leases

[The two trials](../bugs/running-program-is-guarded-on-one-node.md#the-levers) are described, but their commits are not in this history. Each brought false `IN_CLOSE_WRITE` events and a false `EBUSY`, and the second provided for no death or upgrade.
To build one anew would have taken the time that went to [lost data in an upgrade](../bugs/an-upgrade-forgot-barred-jobs.md) and [zeros in sent bytes](../bugs/sent-bytes-turned-into-zeros.md). That is a choice, and no proof.
