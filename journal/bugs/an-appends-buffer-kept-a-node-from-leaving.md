# An append's buffer kept a node from leaving

## How it showed

A `writev` of 301 segments had its last in a mapping of a file system that did not answer. Its node never ended on `SIGTERM`.

## Cause

The node [reads the rest of such a call](scattered-write-is-torn.md) from the caller's memory. That waited for the page, and a leave waits for the calls under way.

## Fix

A thread of its own reads the memory, and is waited for 5 s. After that the call is written request by request, and its caller waits for the page itself.

## Test

`exactness::appends::a_node_leaves_though_the_rest_of_an_append_is_in_memory_that_never_comes`.

## Cost

A thread for each append of over 256 segments. One whose buffer takes over 5 s to come can be torn.
