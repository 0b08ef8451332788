# A pause killed a job for its own change of a file

## How it showed

A tester (a model) [paused a whole mount for 1 s](../checks/a-record-of-requests-at-0ffce882.md#finds). That killed 34 of 40 jobs which had read an open file and then renamed, removed, touched or extended it, and 3 of 70 runs of `git gc`.

## Cause

Pages were stamped with the `ctime` of their last fill, so any later change of the inode made them look old.

## Fix

**They are stamped with the version of the contents,** and again when a change or sync of the file is answered.

Only a durable version counts: one that is lost in a crash can come again, for another node's bytes. Until then the stamp is the `ctime`, as before, and so are those that older releases leave. The highest bit tells the two apart, so an older successor finds no match, which is safe.

## What is left

A pause in the middle of the job's own write, between its commit and its reply, still kills it if the file is not followed. To stamp at the commit would be wrong: another node can read those bytes after the fence, while this kernel still has the old page.

## Test

`a_pause_kills_no_reader_for_its_own_change_nor_for_one_that_leaves_the_contents`, in `tests/rejoining/programs.rs`.
