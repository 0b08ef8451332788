# Renames of directories queue for one turn

**Fixed** for renames that cannot wait for each other, which [go by pledges](../decisions/renames-go-by-pledges.md). [The others still queue](#what-is-left). Found by the hour of `torture`, at 5d4ea73c. 0.2.0 has no [turn](../decisions/renames-take-turns.md), so this came with the fix of `getcwd`'s old paths.

## How it showed

The hour's command was run twice, beside builds that left no processor idle. Both runs were abandoned within three minutes, at about 2,000 calls a second, since renames of directories had waited for over a minute.
No answer was stale and nothing was lost. The first also had 80 false `ESTALE`s, [which are fixed](a-rename-gave-up-its-turn-in-an-outage.md).

A third run had 32 quiet cores, and 112ea7ee. It made 19,400 calls a second, and was abandoned after 164 s and 142 node failures: 234 calls counted as hung, and four on dying nodes had failed in a way that they should not.
Only the end of its report was kept. So it is not known that those were renames, and the four were not traced. It had no false `ESTALE` on a survivor.

With 24 nodes and no fault, the longest waits were 16 and 5 s in two runs.

## Cause

The first guess was a deadlock that the limit of 5 s broke, since the logs named one holder for about that long. That was wrong. With each hold logged (the commit "Trial: log what the turn of renames is held for"), the turn was simply never free:

| 24 nodes, 21 s, on an overloaded machine | |
|---|--:|
| Holds | 547 |
| Their sum | 21.6 s |
| The longest | 0.26 s |
| First tries that were sent back | 330 |
| Second tries that gave way | 0 |

Of the longest holds, a third to a half is the second try's walk, which asks for every name again. Most of the rest is the rename's own cluster locks and commit. The followers take little.
Each of `torture`'s 256 clients moves a directory sooner or later, so all end up in that queue, and a wait is 256 holds. A holder that dies adds its recovery.

So **the whole cluster makes one such rename at a time,** which was 25 a second here. Renames of files that no other node has open are not affected.

The turn was also held for whatever else a rename waits for. A tester (a model) moved a folder while `quota set` was counting it, and all such renames stood still for 50 s.

## Fix

[Pledges](../decisions/renames-go-by-pledges.md). In `torture`, 94% of the moves of directories now take no turn, and four minutes of the hour's command had no hang. The whole hour has not been run on a quiet machine.

## Under overload

On 20 busy cores [the hour was abandoned](../checks/the-hour-of-torture-at-23b594c7.md) after 21 minutes, and 41 renames had waited for over 30 s. The queue was long, and three things made it worse.

| Cause | Fix | Test | Cost |
|---|---|---|---|
| A first keeper dropped its queues whenever another keeper of the partition changed. They were built again in the order in which the nodes heard of the view. So it was for every lock. | It carries the requests over, as the start of its takeover's backlog. | `a_queue_keeps_its_order_while_its_first_keeper_stays` | A request that is repeated during the takeover gets an answer that it still waits. |
| A node that had reached the front waited a second for its pledges, and then went to the back. A busy cluster's renames take longer than that. | It waits in any case until each pledge is 5 s old. | `a_node_does_not_lose_its_place_for_a_pledge_of_a_few_seconds` | A rename that is stuck, or whose node has died, can hold up the queue for 4 s more. |
| A refusal that lasted for one rename sent another through the whole queue. | A first try that has waited its 0.2 s for the turn asks for pledges once more. That saved 34 of 80 renames outside the ring, and 6 of the ring's 249. | `a_move_that_is_refused_only_for_a_moment_does_not_wait_for_the_turn` | One more round of questions, with the kernel's locks held. |

A patience that grows with the time spent in the queue was not built. If many nodes had pledged to one stuck rename, each would wait longer than the one before.

## What is left

Two moves between directories, on nodes that each use the other's directory, must take turns whatever is built: each keeps `s_vfs_rename_mutex` until it returns, and the other needs that to follow.
But all that have been refused a pledge share one queue, related or not. Whoever has the turn keeps it while it waits for cluster locks, and a dead node keeps it until it is recovered.
A queue still loses its order when its first keeper changes, since a request does not say how old it is.

`torture`'s ring of four directories keeps that queue busy, and with 64 nodes failing [a wait took 13 s](../decisions/renames-go-by-pledges.md#runs). **On an overloaded machine a wait can still exceed 30 s.**

In that run one fresh open of 271,008 missed a completed write: "Grown(1) ends before piece 11". Its logs were not kept, but [a known short read and a gap in the checker](torture-wanted-all-of-a-read-cut-short.md) give the same line. The four wrong errors on dying nodes came in none of five runs, and were not traced.

Of 8,000 seeds of `--syscalls` from 88000000, one had a rename [say `ESTALE`](a-racing-rename-said-estale.md) (88003464). In 88001679 [the check was wrong](the-simulator-took-a-rename-to-itself-for-a-change.md).

A folder that is moved during a count is still counted inside its rename, which holds up the other moves between directories on that node. The walk relies on whatever enters a counted directory being done already.
To relabel only the folder, the rename would have to mark the directories above its new place, and the walk list those again, which under steady moves it might do for ever. To count before the kernel takes its lock would use up the call's only second try.
Neither was built. `a_folder_that_is_moved_during_a_count_is_not_counted_inside_its_rename` is expected to fail.

## Tests

`a_move_waits_for_no_move_of_an_unrelated_directory`, and those in `tests/coherence/pledges.rs`. The last of those is expected to fail. The order of the queue has its test in `crates/fs/tests/fs/turns.rs`.

The tests in `tests/rejoining/turns.rs` now have a node refuse its pledge, since their renames would take no turn otherwise. One of them asked for a loser to be given the turn, in case his name came back.
`nor_does_it_say_estale_…` has replaced it, and makes the name come back.
