# A hand-over stood for ten seconds, and was refused

## How it showed

The promise checker upgraded nodes under the loads `saves` and `locks`. In 2 of about 160 upgrades the old node's programs waited 10 s, and the upgrade then ended with
"no other node can keep this one's locks". Once the bequest was placed, and the node then did not leave for 30 s, by when its trustees had given up its locks.
Each time another node's save with `O_TRUNC` waited as long.

    tests/promises/check.py DIR --scene rejoin --faults upgrade --jobs saves,locks

## Cause

A circle:

1. A job faults on a file's last page after the hand-over has begun. The page is locked, and its fill is kept for the successor.
2. Another node shortens the file, and says so. This node lowers its kernel's size by a `stat` of its own, whose thread sleeps on that page to clear its tail.
3. A file's lock stays while such a truncator sleeps on a page that a request explains, for up to 30 s.
4. The trustees need that lock to pin the file, and so does the leave. Only their end lets the fill in.

The first guess was that the new size needed a program's call. It needs only the page. And to put the bequest in the loop of tries, which was the plan, would have mended the 10 s and left the 30.

## Fix

| Rule | Without it, in its test |
|---|---|
| No size is lowered while a hand-over keeps every call waiting, and a node is quiet only once it has no truncator. | The save takes 30 s, and a job with a lock is barred. |
| The sync and the bequest belong to a try, which lets programs in again after 250 ms, 500 ms and so on. | With slow trustees the upgrade is refused. |
| After the point of no return the node has 5 s to leave. Then it ends as in a crash, which loses nothing. | It stands for 30 s, and a job with a lock is barred. |

The first takes this circle away. The others hold for any that is not known: **nothing is waited for without a limit while programs wait.** The exception is a trustee that falls silent, which is waited for until its fence.

To overtake the truncator would have been shorter. But its thread outlives the process, and would clear the tail of the page that the successor fills, though the file may have grown again.
A node that is *killed* with such a thread asleep [left the same danger](a-dead-nodes-thread-cleared-a-page.md).

## Tests

In `tests/rejoining/upgrades.rs`, one for each rule: `a_page_fault_that_waits_...`, `jobs_go_on_while_the_trustees_are_slow_...` and `a_node_that_has_handed_over_and_cannot_leave_...`.
