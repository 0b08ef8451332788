# A crash can leave a hole half punched

**Open.**

## How it showed

`docs/semantics.md` listed it as a limit. The test kills a node in the middle of a punch, and finds the inner blocks gone and the edges as they were.

## Cause

`Fs::allocate` takes a transaction for each step, so that a large range fits the journal, and it zeroes the edges last, in place. Nothing records the whole range.

## What was tried

Nothing yet. It needs a record of the range that whoever next loads the file would finish, as for a truncation. No confirmed byte outside the range is at risk.

## Test

`a_hole_is_punched_whole_or_not_at_all_in_a_crash`, in `crates/fs/tests/fs/open_bugs.rs`, is expected to fail.
