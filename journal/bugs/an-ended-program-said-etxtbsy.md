# A program that had ended gave `ETXTBSY` to a writer who used another of its names

## How it showed

Found by an independent tester of what programs see. On a disk that took 5 ms, a job ran a program, waited for it, and opened its hard link for writing. That failed in 29 of 40 rounds.
In the same way a program that had been written and closed could not be started by another name.

## Cause

The kernel sends a descriptor's `RELEASE` only once its read-ahead has been answered. The node waited only for the requests that had been sent.

## Fix

It now waits for as long as the other name's inode has fills under way, and 0.25 s more (`expect_no_alias`, in `fuse/src/calls/handles.rs`). It gives up after 5 s, since a program that runs may never stop
reading, and a fill may be waiting for the caller's own truncate.

## Test

`exactness::closing`.

## Cost

A rightful `ETXTBSY` through another name takes 0.25 s, and up to 5 s while the program is reading its pages.
