# A slow node kept its locks for ever, and on a slow disk a suspect was never cleared

## How it showed

One node's way to the disk became 0.6 s slower. It finished no call and was never fenced, so others waited for its locks without end. If it was also cut off from its peers, every survey ended
with "every node stays". And on a disk that took 0.3 s for everybody, a node that had been suspected once stayed a suspect.

## Cause

Only silence led to a fence. A suspect could clear itself only within 250 ms of *sending* a heartbeat that had succeeded. A survey judged only those who had finished their reports.

## Fix

Slowness is measured against the observer's own, never against a fixed time.

- A suspect clears itself whenever its heartbeats are succeeding, however long they take.
- A guardian fences a node whose heartbeats have each come over a lease apart for 12 s on the watch clock (`lag.rs`). It takes three late heartbeats in a row, so one long failover is not enough.
- A judge that has waited in vain for the report of a node that beats goes by whether that node has answered the others.

To fence whoever stays a suspect for 12 s was tried first. On a disk that takes 0.6 s for everybody, that fences each node that is ever suspected.

## Test

`cluster/tests/simulated/slowness.rs`. A slow node is also a fault of the simulated storms.

## Cost

A node that lags for 12 s loses its mount. `--fence-after` raises that time.
