# A part of an `RWF_APPEND` whose buffer changes is written twice

**Fixed.**

## How it showed

Found by an independent tester. A `pwritev2` of 600 segments with `RWF_APPEND` went to a file that another node had open, while another process changed the last segment. In 39 calls of 40 the file got all but the first 256 segments twice. With `O_APPEND`, with a steady buffer and on tmpfs it did not.

## Cause

It came with [this fix](bug-a-write-was-taken-for-the-rest-of-a-short-one.md), and an earlier build does not show it. The node writes the whole call at its offset, since that is the end, so `was_append` is false. A later request with other bytes is then taken for a new append.

## Fix

When a request's bytes are not those that were written ahead, the node looks at its caller again. It is only answered if that thread is in a call that has such a later request (`WriteCall::is_later`). Any other is a new write. Whether the first was an append no longer matters.

## Test

[later_pieces.py](../tests/known-bugs/bytes/later_pieces.py) with `twice`, which CI runs as a guard.
