# A save in a node's own directory waits for seconds

**Open.**

## How it showed

In the [check of `d7d919c`](promise-check-d7d919c.md), five of 54,045 calls in a node's own directory took from 2.6 to 3.7 s while another node was paused, leaving, cut off or dead (F9).
Each created, wrote and closed a small file, and succeeded. The machine's load average was 200 to 550, and the journals had 16 MiB.

## Cause

Not found. In the three cases that were looked at, the node logged no wait for that file or directory. In two, all its other calls were slow too. In the third, it was losing and regaining its paths to the disk.

The same runs on `9a8f82d` showed none, at a load of 90 to 890. There, 1 of 2,487 saves with no fault near took over a second, against 6 of 1,992. Between the two commits,
[a change began to wait for the journal's reserve](bug-a-burst-outruns-the-reserve.md). That is a suspect only: the node may just have been starved.

## What was tried

No fix. On three nodes with no other load, stopping one for a second again and again held up no save for over 0.04 s.

## Test

[`own_saves_wait.py`](../tests/known-bugs/hangs/own_saves_wait.py) plays one of the scenes in which it showed.
