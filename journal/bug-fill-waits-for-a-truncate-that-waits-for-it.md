# Truncates of a mapped file can stop every call on it for ten seconds

**Open.**

## How it showed

Processes stored to a mapping and truncated its file through two names on one node. In one run of 10 s in three, all of them stood still for 10 s, and the node logged that
"the kernel has not taken its size". With one name it takes truncates on two nodes, and is rarer. No byte was lost, and no fault ended in `SIGBUS`, though one could.

## Cause

A thread that is clearing pages waits for a dirty one. A second truncate holds up that write-back, and waits for the thread. The node ends this cycle by
[overtaking the thread](bug-stores-zeroed-a-synced-write.md), and the size changes again. If the thread then meets the last page while that is being filled, each waits for the other:
the page would get bytes that the thread clears, or needs a smaller size, which the kernel refuses until that truncate has ended. After ten seconds the fill fails, the thread goes on, and the kernel asks again.

## What was tried

Failing a read-ahead at once, if it needs a smaller size, changed nothing: 16 stalls in twelve runs against 13.
To answer the fill can lose a write. To fail it sooner risks `SIGBUS` where the thread is only slow.

## Test

`tests/known-bugs/bytes/truncates_stall_a_mapping.py`.
