# `cat` never caught up with two appenders

## How it showed

A test's reader [never came to a log's end](../decisions/running-the-tests.md). Tried by hand, `cat` ended beside one node that appended without pause. Beside two, none ended within the 3 s that it was given.

## Cause

`cat` ends at a read that finds nothing new. With two appenders, one is always queued for the lock, and gets it between any two reads. On a local disk the reader is simply faster.

## Fix

A descriptor that has come to a new end eight times in a row, and asked again within 10 ms each time, keeps the lock until its next read (`fs/src/data/chase.rs`). That one finds nothing new.
So the appenders wait for 10 ms at most, and once in eight reads. A follower that reads once and then does something else never counts.

The first try allowed 3 ms, which an overloaded machine often missed. It also had the next read wait for a writer on its own node, which was waiting for the kept lock.

To answer with the old size would need no lock, but an append may have returned since.

## What is left

Beside appenders on two other nodes, eight runs of `cat` took 0.37 s in the median, and 1 s at most. **With a third on its own node, it still did not end within 3 s.** That was not traced. Each was one run on an overloaded machine.

## Test

`a_reader_comes_to_the_end_of_a_log_that_other_nodes_append_to_without_pause`, in `crates/fs/tests/fs/contents.rs`.
