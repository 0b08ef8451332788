# Ganesha left a read unanswered

**Found by** a tester (a model), with Ganesha 5.9.

**How it showed.** Under a load of saves and reads with no fault, a `READ` without an open state got no reply, in 6 of 8 runs. One waited for over 80 s. Linux's own client seldom sends such a read.

**Cause.** The thread that closes idle files announces itself, finds the file busy, and withdraws without waking a reader that has begun to wait for it (`fsal_start_fd_work`).
That reader then makes the file look busy for ever. Our `FD_LWMark_Percent` and `LRU_Run_Interval` have that thread run every second, but without them [Ganesha keeps files open](ganesha-kept-files-open.md).

**Fix.** With [the module](../decisions/gateway-modules.md) that thread waits for the file and closes it, as any other close does. That wakes everybody.

**Cost.** A file that is read without an open state is closed and opened again about once a second, and its readers wait for the slowest one meanwhile.

**Test.** `each_nfs_read_is_answered_while_the_server_tries_to_close_its_file` in `tests/workstations/open_files.rs`. Six short runs of plain load did not show the bug, so it has that thread stand still for 10 ms at the spot.
