# A second repair threw away a journal that it merely could not read

## How it showed

The disk could not read the view, a dead node's control sector, or either head of its journal. `fsck --repair` rebuilt the first two and rightly stopped at the journal.
Run again, as its message advises, it closed that journal unread, without `--lost-sectors`.

## Cause

The unreadable head of a free slot needs no consent, since a slot is freed only once its journal is closed. But a slot that is rebuilt from nothing is free too, and only the run that had rebuilt it knew.

## Fix

While the superblock marks an unfinished repair, every unreadable head needs consent.

## Test

`a_second_repair_still_stops_at_the_journal_of_a_slot_that_the_first_has_rebuilt`.
