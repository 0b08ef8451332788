# A part of an `RWF_APPEND` whose buffer changes is written twice

**Fixed.**

## How it showed

Found by an independent tester. A `pwritev2` of 600 segments with `RWF_APPEND` went to a file that another node had open, while another process changed the last segment. In 39 calls of 40 the file got all but the first 256 segments twice. With `O_APPEND`, with a steady buffer and on tmpfs it did not.

## Cause

From reading: it came with [this fix](a-write-was-taken-for-the-rest-of-a-short-one.md), and an earlier build does not show it. The node writes the whole call at its offset, since that is the end, so `was_append` is false. A later request with other bytes is then taken for a new append.

## What was tried

`4a676cf` looked at the caller again when a request's bytes differed, and only answered it if that thread's call had a later request of that length. That mended this bug and [the dropped append](an-append-after-a-short-one-is-dropped.md), and was undone.
Another tester showed that it wrote an `O_APPEND` call twice if all its buffer was refilled, and dropped part of a new call whose first segment changed. Neither lengths nor bytes tell a later request from a new call, and the kernel says no more.

The fix that brought this bug stays. The bug that it mended lost synced data, and needed no buffer that changes.

## Fix

[Nothing is written ahead any more](../decisions/appends-in-pieces.md), so no request is only answered.

## Test

`exactness::appends::an_append_by_flag_whose_buffer_changes_meanwhile_is_written_once`.
