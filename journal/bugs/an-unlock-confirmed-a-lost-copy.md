# An unlock confirmed a lost copy

## How it showed

A tester (a model) lost a copy into a mapping, and ended its `flock` 1.5 s later. That succeeded 8 times of 8.

## Cause

The unlock failed only for a loss that it found itself. It discarded the flush's error, which tells of those found before, and of stores that the disk has refused.

## Fix

It fails if that flush does. The lock ends all the same. The close of a read-only descriptor that has a lock discarded that error too, and now returns it.

At first every unlock failed until an `fsync`, which a tester (a model) met in a job that makes none. Now each loss fails one unlock of each descriptor.

## Test

`exactness::pins::a_lost_read_fails_an_unlock_though_the_node_has_found_it_before`, and the test after it.
