# A node that lost both controllers held its locks for 90 s

## How it showed

All of one node's paths to a disk with two controllers were cut. It still answered its peers, and an append to a file that it had just closed waited for 90 s. The promise is 30 s.

## Cause

From the outside, such a node looked like one that the array is holding in a failover, and a failover of 60 s must fence nobody. So it was given `--failover-time`.

## Fix

The node itself can tell the two apart: an array that holds its commands still answers its pings, or the first step of a login. It counts all that it hears from any portal. After 3 s without a heartbeat, its
guardian asks for that count once a second, and fences it when the count has stood for 15 s (`cluster/src/stranded.rs`). That time passes only while the guardian's own heartbeats succeed.

## Test

`cluster/tests/simulated/failovers.rs`: `a_node_that_no_portal_answers_is_recovered_within_30_s`, and the tests on either side of it. The test that gave a cut node 85 s now gives them to a node whose heartbeat the array holds.

## Cost

A node loses its mount if, for 18 s, the array serves others and does not answer it at all. That includes a node whose only working cable leads to a controller that is restarting. `--fence-after` raises that time.
A node of an older release does not answer the question, and keeps its 90 s.

To wait longer while the guardian has itself lost a controller was considered, and not built. A node that is cut off as a controller dies looks just the same, and must be recovered within 30 s.
