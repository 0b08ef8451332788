# A write was taken for the rest of a short one, and dropped

**Fixed.**

## How it showed

Found by an independent tester. A `writev` of over 256 segments ended short, since its last segment had become unreadable meanwhile. The thread's next write succeeded and was synced, but was not in the file. It took a write at the end of a file that another node has open.

## Cause

The node [writes such a call whole](scattered-write-is-torn.md) with its first request, and only answers the later ones. It took any request of that thread at the next offset for one of those, whatever its bytes.

## Fix

A request is only answered if its bytes are those that were written. The file still has the bytes past the short count.
An append keeps the old rule, since the next one begins past all those bytes. A second tester showed that it was otherwise written twice if its buffer changed in the midst of the call.

## Test

`the_write_after_a_short_one_of_many_segments_is_not_taken_for_its_rest` and `an_append_of_many_segments_whose_buffer_changes_meanwhile_is_written_once`, in `cli/tests/exactness/appends.rs`.
