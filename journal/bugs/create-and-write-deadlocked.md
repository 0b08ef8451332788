# A create and a write waited for each other

## How it showed

With cached writes, an `open(O_CREAT)` of a file's second name and an extending write stopped that file on every node.

## Cause

The create's new inode counted as open before the kernel had it. The write waited to raise its size, and the create waited for the write's pages.

## Fix

A create does all its waiting first. Its inode counts as open only in the turn of the reply, which has the size of that moment. No write is cached any more.

## Test

`exactness::sizes::a_create_of_a_second_name_does_not_wait_for_a_write_that_waits_for_it`.
