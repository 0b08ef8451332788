# The write-back of an earlier store erases a file's capabilities

## How it showed

Found by an independent tester. A program stored to a shared mapping, set `security.capability` and called `msync`. The attribute was gone. It stays on tmpfs, and if `msync` comes first.

## Cause

A write-back is a write like any other to `Fs`, and each of those drops the capabilities.

## Fix

A write-back (`WriteAt::Within`) strips nothing. No local file system does so for a store either: `page_mkwrite` does not call `file_remove_privs`.

## Test

`capabilities_outlast_the_write_back_of_an_earlier_store_but_not_a_write`, in `tests/exactness/privileges.rs`.
