# The simulated kernel still fails about one seed in 4,000

**Open.**

## How it showed

On `0840c75`, 5 of the 20,000 seeds from 2000000 failed with `--syscalls`. No zeros are excused any more.

| Seeds | What failed |
|---|---|
| 2010568 | A mapping gave zeros from past the end, beside an extending write on its own node and a truncate on another. |
| 2004054, 2005828, 2007213, 2007385 | [The search gave up](bug-the-search-gives-up-on-a-right-history.md). They may be right or wrong. |

Slightly earlier code failed two more ways. In seed 1002642 a store to a mapping succeeded beside a local truncate to 0. In seed 200747 a mapping went by the old size after
the node that was extending its file had died.

## Cause

The first was [a late notification](bug-a-late-notification-raised-a-size-again.md), and is fixed. Of 4,000 later seeds, one ended a `splice` with `EIO`. That was [a cycle of waits](bug-a-fill-waited-for-a-size-that-waited-for-it.md), and is fixed too.
Stores that succeed beside a local truncate to 0 are allowed until that returns, but the check allowed only the first of a thread's stores (`syscalls/overlap.rs`).

## What was tried

Nothing yet.

## Test

`a_mapping_shows_no_page_past_the_end_beside_another_nodes_truncate`, in `crates/sim/tests/campaign.rs`, replays the first and is expected to fail.
