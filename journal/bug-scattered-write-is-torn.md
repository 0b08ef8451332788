# A small `writev` of many segments is not atomic

**Open.**

## How it showed

Two nodes appended records of 600 segments of 10 bytes with `O_APPEND`. Most had a piece of the other node's inside. No byte is lost.

## Cause

The kernel puts at most 256 pages in a request, and counts each segment as a page. Another node's write can come between two requests.

## What was tried

Nothing that was kept. A request does not say that more will follow, and the next can wait for a page of its buffer for any time, so the lock cannot be kept for it.

## Test

`tests/known-bugs/bytes/scattered_append_is_torn.py`.
