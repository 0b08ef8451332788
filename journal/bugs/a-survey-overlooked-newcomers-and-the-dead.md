# A survey overlooked newcomers, and stood back for the dead

**Fixed, but for the last section.** None of these lost confirmed data.

| How it showed | Found by | Cause | Fix |
|---|---|---|---|
| Of a side of three, two had just mounted again. The side of two won, and evicted the third. | A review | Nobody called a node that joined during the survey, and the judge dropped its report until that was final. | Newcomers are called, and every answer counts. |
| With `--partition-after 30s`, half of the nodes were cut off and then died. Nobody fenced them for 90 s. | A tester (a model) | The rest stood back until the verdict was overdue, whatever became of the other side. | They read its heartbeats, and go on when none has changed for 1.25 s (`survey/rivals.rs`). |
| A node had two cut links among 64 idle ones, and the healthy end of one was evicted. | A review | Only a node that missed an answer called everybody, so the other end's links were hardly tried. | Among up to 65, all call all if the survey lasts for over a second. |
| A node that lost 45% of its packets still got a healthy one evicted, in 3 of 8 verdicts. | A tester's script, run again | A judge that came in late had not seen which links were late, and each survey forgot the last. | The first four members read throughout, and remember late links for two minutes. |
| All nodes were killed during a survey, and the first to mount again evicted itself. | The simulator, once storms no longer excused it | It was the judge, and took the reports of the dead for a majority, since it had not yet watched them for 250 ms. | An early verdict goes only by reports whose writers were seen to beat, and its majority must be trusted. |
| A node that had just woken could get a whole link judged as cut. | The model | Its report was final, and older than its pause. | A missing answer counts only if both ends have been beating. |

## Seed 9022563 of `da52e03c`

A healthy node was evicted while others died and returned. The guess was that it had stepped back for the dead. Its replay shows otherwise: it was the judge, and evicted itself 17 ms after a new node had joined.
A report names slots, so its missing answer from 2.4 reads as a cut to 2.5, and one against one was then enough for an early verdict.

That has [since needed a majority](a-survey-assumed-that-nothing-changes.md), whose nodes would have called it. A final verdict holds nothing against a node until that has beaten six times.
`no_deaths_and_returns_of_the_others_cost_a_surveying_node_its_place` guards this, and passed before the fixes above too.

## Test

`cluster/tests/simulated/surveys.rs`, and `tools/models/check-surveys`. The last row shows only in the model.

## What is left

Among more than 65 nodes, the judge may see only one of a node's few cut links, and evict the sounder end. For all to read all reports would take half a gigabyte at 1,024 nodes, so the judge would have to tell the two ends to call more.
