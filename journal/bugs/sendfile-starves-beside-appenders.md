# `sendfile` starved on a file to which other nodes kept appending

It came with [the rules for a file's size](reads-gave-zeros-past-the-end.md).

## How it showed

Three nodes each appended to a log every 2 ms, and a fourth followed it by `sendfile`. On a loaded machine the follower made 19 calls while each appender made 357.

## Cause

`Adapter::fill` answers only if the kernel's size is the file's. It let go of the file's lock while it raised the size, so the file had often grown again by its next try.

## Fix

The size is raised under the lock, just before the read (`Cache::catch_up`). A raise needs no lock, and the lock is kept for it no longer than a second.
The follower then made 289 calls beside 269.

A follower whose descriptor is open for writing too still makes only one call to each appender's four, since it takes the lock exclusively and first announces the size.

## Test

`exactness::sizes::sendfile_keeps_up_with_a_log_to_which_other_nodes_append`.

## Cost

Appenders wait for the follower's raise, which takes a millisecond or two.
