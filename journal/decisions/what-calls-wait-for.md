# Telling the operator what calls wait for

**Problem.** On an array that took 20 ms, a buyer (a model) saw a high P99 in `top`, and nothing that said why.

| Option | Outcome |
|---|---|
| Add up the times that the disk, the locks and the peers count already | Not built. Heartbeats and write-backs count there too, so an idle node on a slow array would seem to wait. |
| Follow each call's critical path, as `--count-waits` does | Not built. It is exact, but each wake-up of every call pays for it. |
| **Sample the node while somebody watches** | Chosen. Every 7 ms it counts the unanswered requests, the waiters for locks and the questions to peers. It ends 30 s after the last report. |

The time in which the node's thread runs, or waits to run, counts as `processor` for every call. Of the rest, a call that waits for no other node counts as `disk`.

## What it gets wrong

- A wait for the lease, or for the kernel to drop pages, counts as `disk`.
- A lock or a question that background work waits for is put down to a call, if there is one.
- It names the first cause only. A lock's holder may itself wait for the disk, so the line above gives the disk's latency.

`top_says_whether_calls_wait_for_the_disk_or_for_a_lock` tests two of the causes on real nodes. The other two have only a unit test.

## `check-node`

It runs the probe of a mount, and so goes by what the kernel does. A list of versions would have been wrong for RHEL, which takes over single changes.
Three findings go by the version of FUSE that the kernel states: `O_TMPFILE`, times of birth, and pruning.

## Room for 1,024 nodes

A volume could grow by 256 slots at most, so the default of 256 stopped at 512. Up to 1,024 slots need no feature, so that cap now holds only above them. A mount of a default volume reads twice as many control sectors for it.
