# A job was barred for a lock that it had let go

Found by a tester (a model). The job took an `fcntl` lock through one descriptor, and ended it through another.

Only the record of the descriptor that a call came through was brought up to date. Now an unlock or a close does that for each descriptor of the file that is recorded as having locks.

Test: `a_lock_that_was_let_go_through_another_descriptor_bars_nobody`, in `tests/rejoining/losses.rs`.
