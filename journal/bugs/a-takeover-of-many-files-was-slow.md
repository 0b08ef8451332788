# A takeover with many open files stopped every call for tens of seconds

Found by a tester (a model). With 40,000 open files, a bystander waited 25 s after a kill.

## Causes

The watchdog had hidden the end of each file, and to give one back takes three calls of the node's own. Programs waited for all of those.

Each of those calls also opens the root. Its release names no thread, so it was held back with the programs' requests. The kernel searches the waiting requests for each reply, and that took over 40% of the processor time.

## Fix

The node's own releases are answered at once. Programs wait 2 s at most for the sizes of the files that have no writer, and the rest follow while they run.

## A lock from the hidden end

A lock from `SEEK_END` was counted from the size that hides the end, so two nodes held conflicting locks. The request has only the sum. At first a lock that started near 4 EiB got `ENOLCK`. And until a size was back, `statx` with `AT_STATX_DONT_SYNC` showed 4 EiB.

Now [no end is hidden between two nodes](a-false-end-between-two-nodes.md), which ends both. A successor learns all the kernel's sizes in the pass that reviews their owners, and lowers only those of files that have shrunk.
The test is `a_lock_from_the_end_that_waits_for_a_successor_is_in_its_place`.

## A second pass over all files

A successor knew no least size for any inode, so it sent a notification for each open file. It looked at each file again for that, and with more files than its cache holds, it fetched each again.
Now it goes by the size that its review has seen, unless a thread may yet lower that. It checks size and owner right after it has opened the file. With 100,000 files a kill cost 19 s before, in a release build, and 7 s after, in a development build. Each is one run on three shared cores.

## What is left

Every file is still opened again before any call is answered, which takes a lock and a read of the disk.

A mount that has ended, and an inode that a successor has disowned, still get the size of 4 EiB. Every call that asks the node fails there, but `statx` with `AT_STATX_DONT_SYNC` and `FIONREAD` do not ask.
That is not Linux's alone. [To keep the gate shut for good](../decisions/read-gate.md#on-a-dead-mount) would end it, and was built once. Every read of an open file would then say `EPERM`, also after a clean leave, where `ENOTCONN` is promised.

## Tests

In `tests/rejoining/descriptors.rs`: `a_takeover_leaves_none_of_its_own_closes_waiting` and `a_successor_serves_before_it_has_lowered_every_size`.
