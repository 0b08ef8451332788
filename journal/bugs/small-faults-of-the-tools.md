# A full thin disk raised no alert, and other faults of the operator's tools

Found by testers (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Every save said `ENOSPC`, and no alert fired. | No series counted a thin disk's refusals. | They count as shortages of space, so rules that are loaded already fire. | `a_disk_without_storage_counts_as_a_shortage_of_space` |
| After Ctrl-C to `fsck`, `status` said that it had the volume. | It went by the mark in the view alone. | It looks at the tool's heartbeat. | `status_does_not_say_that_a_dead_check_has_the_volume` |
| `features list` and `check-disk` panicked on a closed pipe. | `println!` | They go on without a reader. | `the_tools_finish_though_nobody_reads_their_output` |
| `ALLMEND_NO_DIGESTS=1` was refused. | It took only `true`. | It takes the usual words. | The same |
| `grow` and `features enable` could send UNMAP where the nodes must not. | Their own mount had the default rate. | It has none. | None; it was found by reading |

An empty `ALLMEND_VOLUME` is still refused. It is most likely a script's mistake, and to ignore it would turn a safeguard off.
