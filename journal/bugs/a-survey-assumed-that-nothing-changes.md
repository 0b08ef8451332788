# A survey assumed that its judge, its members and its links stay the same

**Fixed.** Found by testers (models), on real processes. None of these lost confirmed data.

| How it showed | Cause | Fix |
|---|---|---|
| A split had no verdict after 75 s, while the node in the lowest slot was 330 ms from the disk. | The judge changed whenever that node was suspected or cleared, and each began its clocks anew. | Every member counts from when it first saw the survey. The next ones judge an overdue survey too. |
| One node lost 45% of its packets, and a healthy one was evicted. | TCP got all calls but one through, and the tie went by slot. | The judge notes which links were late. A tie goes against the end with more of them. |
| A node that was cut off evicted the healthy one, while the third had lost its disk. | The third wrote no report and was left out, so it was one against one. | Whoever has answered a side counts for it. |
| With `--rejoin`, a failure of the whole network for 0.6 s evicted a node. | Half of the members were enough for an early verdict. And TCP brings links back one by one, so the last node looked cut off. | An early verdict needs a majority of all members. Whoever has had a late answer in the last second makes no early report. |
| With `--rejoin`, `--partition-after 30s` gave a cut 0.4 s. | The early verdict never looked at it. | A node with a raised one makes no early report. |
| With `--rejoin`, `--fence-after 120s` gave a pause 65.5 s. | A heartbeat has 16 bits for it. | At that limit the guardian takes it from the key, which rounds it up by at most a quarter. |
| One member's closed port kept every successor out. Four successors waited for one member that was cut off. | A successor needed an answer from every member, for ever. | After 10 s it joins if it may be on the larger side. |

Successors cannot write, and so cannot count each other. They take the free slots that were recovered within 30 s of the latest for their number.

## What the simulator added

- Counting the node without a disk was not enough. The node that was cut off was its guardian, found its machine dark, and fenced it before the verdict. A guardian that has heard no majority now waits for the survey.
- The healthy node also stepped back there, since it excused the other for not hearing a suspect that it heard itself.
- A judge who had joined in late saw too few heartbeats of a slow node, took it for paused, and let everybody stay. Two fixes to the counting of heartbeats were wrong guesses. Each judge now watches for 4 s first.

## Test

`cluster/tests/simulated/surveys.rs`. All but the last, which guards the wait of the smaller side, failed before.

## Cost

With `--rejoin`, an even split takes 2 s longer to end, and so does any cut between just two nodes. So does a split that comes within a second of a late answer.
A successor whose one link stays cut now joins every 12 s or so, and is evicted again once it needs that link. So are the successors in a long failure of the whole network. [That has since been mended.](a-successor-joined-after-a-timeout.md)
