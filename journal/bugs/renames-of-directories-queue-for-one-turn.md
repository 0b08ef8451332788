# Renames of directories queue for one turn

**Open.** Found by the hour of `torture`, at 5d4ea73c. 0.2.0 has no [turn](../decisions/renames-take-turns.md), so this came with the fix of `getcwd`'s old paths.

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

## What could end it

None of these has been built.

| | What it would give |
|---|---|
| A turn for each directory, for renames within one, which share the cluster's turn | Such renames hold no lock of the whole kernel, and a follower needs only locks on the way down, so they cannot wait in a ring. That frees the usual publish. About half of `torture`'s moves cross directories, so it gains two at most there. A node would need several reservations. |
| A turn for each node: the mover's exclusively, and its followers' shared | The least that prevents a ring. It gains nothing where most nodes have most directories, as in `torture`. A node that enters during the second walk would make it fail. |
| To make the rename in the first try, and wait for the others in the second, which holds no lock | No turn at all. But the kernel can fail a second try by itself, and the call would then report a failure for a change that was made. |
| To wait at the second walk's last check instead of its first | A third off each hold. But no request says that it is the last, and a wrong guess waits with the kernel's locks. |

Two moves between directories, on nodes that each have the other's directory, must take turns whatever is built: each keeps `s_vfs_rename_mutex` until it returns, and the other needs that to follow.

## Test

`a_move_waits_for_no_move_of_an_unrelated_directory`, which is expected to fail.
