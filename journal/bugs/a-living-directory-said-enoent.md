# A living directory said ENOENT to everything on one node

## How it showed

One node called `rmdir("d")` while another exchanged `d` with a second empty directory, and a third thread looked at `d`. The second directory went, rightly, but
whoever worked in the first got `ENOENT` for good. Also seed 70066483 of `--syscalls`.

## Cause

The kernel marks dead the directory that it had looked up. The node guessed which that was from its table of names, from which another thread's lookup and the
`FORGET` after it could wipe the directory. Nor was the guess consulted when a rename found two files where the kernel had found two directories.

## Fix

Since no dentry has a timeout, the calling thread has just looked its names up itself. The node remembers each thread's last two lookups (`calls/sightings.rs`), and
goes by those. It guesses only for threads outside its PID namespace, which it cannot tell apart.

## Test

`a_directory_that_is_exchanged_from_under_an_rmdir_stays_alive_whatever_other_threads_have_found` and `a_directory_that_is_moved_from_under_a_rename_of_files_stays_alive`,
in `tests/coherence/removing.rs`.
