# A full network was taken for a split

## How it showed

When 1,024 nodes started on 64 machines, [one verdict evicted over 550](../checks/where-the-time-goes.md#1024-nodes-do-not-start) whose answers were only late. An earlier tester (a model) had seen 261 go in the same way.

The simulator repeats it with 128 nodes, whose messages take a random time that changes every few seconds.

| A message takes up to | Healthy nodes evicted before | After |
|---|--:|--:|
| 3 s | one in each survey | 0 |
| 6 s | 12 in the first survey | 0 |
| 10 s | over 20 in the first | 0 |
| 0.8 s, among 16, over five kinds of fault | 7 in 100 runs, with only the first form of the fix | 1 in the 60 runs that were repeated |

## Cause

A survey ended at a fixed time, and took each answer that was still missing for a cut. Each node has only about eight links in a survey under strain, so some lack all their answers by chance. The judge never asked how long the other answers had taken.

Also, a call was given up after 1 s. Where a round trip takes longer, no connection was ever made.

## Fix

The judge notes for how long each answer was missed (`survey/chance.rs`). If one that came took half as long as a node's have been missed, it takes the share of such slow and missing links for the chance of lateness.
The node goes only if that explains what it lacks in less than one survey in a hundred. A link counts again for each survey in a row that misses it, so a real cut still ends.
Links are compared only with those whose ends are no later on the disk. Otherwise a cut between two punctual nodes would last for as long as others stand still.

The first attempt to connect stands for 3 s, while others are made beside it every 0.2 s.

**Wrong guesses.** At first an answer was slow if it took half as long as the whole survey. A link to a newcomer is asked late, and needs four round trips, so that missed most cases among 16 nodes.
Two special rules for newcomers then changed nothing. The judge had kept the answer of the slot's last tenant.

## Test

`sweep::a_full_network_is_not_taken_for_a_split_one`.

## Cost

A real cut on such a network can take several surveys. With messages of up to 3 s it took 21 to 36 s, against 24 to 50 before. On processors that are ten times too slow, the worst of four seeds took 56 s, against 42. Splits of 256 and 1,024 calm nodes take as long as before.

## Narrow links

Twelve real nodes had their links to each other narrowed by `tc`, each to the rate below and up to 165 kbit/s more, while the disk's stayed wide. Half of the ports then failed for 0.9 s. These were fenced in 50 s, in one run each:

| kbit/s | Before | After |
|---|--:|--:|
| 500 | 4 | 0 |
| 250 | 11 | 11 |
| 100 | 12 | 12 |

The simulator now has such links (`sim::narrow`), and showed three causes. Each call and answer is over 9 KB, so one survey fills 250 kbit/s for 6 s.

1. A connection that had no answer for 1 s was replaced, and sent all again.
2. A survey ended with answers still on their way. Those delayed the acknowledgements, which opened the next survey, whose calls stood behind them.
3. Every node stepped back and cleared itself, again and again.

A node is now *backed up* once calls or answers have been arriving for a second, with no gap as long (`peers/trickle.rs`). On a sound network they come at once, and across a cut never.
It then replaces no connection, asks nobody again and does not step back. A judge that has been backed up waits while answers still come, for up to 12 s. And a link never has two calls under way.

| Simulated nodes lost | 500 kbit/s | 250 | 100 |
|---|--:|--:|--:|
| Before, of 96 | 13 | 28 | 40 |
| Holding back each report instead of the judge, of 96 | 0 | 0, but the surveys never ended | 5 |
| After, of 288 | 0 | 0 | 25 |
| The same, with a new call in each survey | 0 | 1 | 29 |
| The same, asking again | 0 | 2 | 30 |

The twelve real nodes at 250 kbit/s lost none, in one run. The tests are `a_survey_on_narrow_links_evicts_nobody` and the two after it, in `surveys.rs`.

**Cost.** Where calls trickle, the verdict on a real cut waits for them. A first limit of 20 s made the cut among 128 nodes above take 56 s, against 34. With 12 s, three seeds took 23 to 34 s, against 34 to 49.
The last three rows of the table, and the real run, had the first limit. With the second, 24 seeds again lost nobody at 500 or 250 kbit/s.

## What is left

At 100 kbit/s about one node of twelve is still evicted in a minute, and one survey follows another.
