# A write at the end of a short append of many segments is dropped

**Fixed.**

## How it showed

Found by an independent tester. A `writev` of 600 segments with `O_APPEND` ended short, since its last page had been taken away. The program truncated the file to the bytes that were confirmed, appended three more and synced. After 44 short calls of 165 those were not in the file. `RWF_NOAPPEND` at that offset did the same. A plain append, and tmpfs, lost nothing.

## Cause

From reading: this is what [an earlier fix](a-write-was-taken-for-the-rest-of-a-short-one.md) left. After an append, `Pieces::receive` takes that thread's next request at that offset for the rest of the call, whatever its bytes.

## What was tried

[A second look at the caller](a-changed-append-by-flag-is-written-twice.md#what-was-tried), which did more harm than this bug. With or without it, a retry of the very same bytes is dropped after a truncate or another node's overwrite.
To write nothing ahead would end all of these, but [lets other nodes tear such appends](scattered-write-is-torn.md) in plain use.

## Fix

[Nothing is written ahead any more](../decisions/appends-in-pieces.md), so no request is only answered.

## Test

`exactness::appends::an_append_that_goes_where_a_short_one_ended_is_written`.
