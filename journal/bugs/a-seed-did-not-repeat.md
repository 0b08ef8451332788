# A seed of the simulator did not repeat

## How it showed

`one_seed_gives_one_trace` failed after an unrelated change. Seed 16 of `--syscalls` took one of several courses, which parted at a change of view.

## Cause

tokio's `watch` wakes its waiters in an order that the seed does not decide. The executor sorts the tasks that are woken, but several futures of one task can wait for the
view, in a `FuturesUnordered`, and that polls them in the order of their waking. No answer was ever wrong for it.

## Fix

The view and the news that a node has stopped are published through `cluster/src/latest.rs`, which wakes waiters in the order in which they came.

## Test

`the_futures_of_one_task_are_woken_in_the_order_in_which_they_came`. That seed gave four traces in six runs before, and one in eight since.
