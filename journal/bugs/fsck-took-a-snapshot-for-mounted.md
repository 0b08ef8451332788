# `fsck` took a snapshot for mounted

## How it showed

`fsck` on the array's snapshot of a mounted volume said "the volume is mounted", for as long as the original was. No release had this bug: it came with the rule that a node that answers is mounted.

## Cause

A snapshot's slots name the original's nodes, and it has the secret to which they answer.

## Fix

An answer counts only on a disk that has a reservation. A snapshot has none, and a volume that has lost its own keeps no mount in any case. Heartbeats count as before.

## Test

`a_snapshot_can_be_checked_while_the_original_is_mounted`.

## Cost

If the array has lost the reservation, and the nodes cannot reach it either, the tools take them for dead. If an array copies the reservation too, run `allmend fence` on the snapshot for each node first.
