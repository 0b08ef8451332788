# Closes of a mapped file stalled its node

## How it showed

A tester (a model) stored to 32 MiB of a mapping. When a job with 2,000 read-only mappings of that file exited, an `open` of another file took 15 s.

## Cause

Each release compared all [witnesses](../decisions/witnesses-of-dropped-pages.md) of the file, in one turn of the node.

## Fix

Only the release of the last descriptor that can store does. Every other search lets calls pass after each 64 pages, and confirmations that wait together share one. That `open` now takes 0.03 s.

## Test

`exactness::lost_copies::a_readers_close_costs_no_look_at_the_pages_that_were_stored_to`.
