# A reload beside older nodes stalled a shared log for 15 s

## How it showed

A tester (a model) reloaded four nodes of `e0fb3075` one at a time, while all appended to shared logs. Calls on every node stood still for 15 s, in steps of five. Nothing failed or was lost.
With only new nodes, none of 22 reloads did it.

## Cause

A grown file's lock [stays with the extender](a-killed-extension-was-never-announced.md) until every opener has raised its size. The question for that, `RAISE`, waits for no other node.
An older node does not know it, and was asked `EXTENDED` in its place. But a trustee answers that only once the successor has come, or after 5 s, and the successor needs the file's lock first.

## Fix

The lock is not kept for an older node. The extender's call still waits for its answer to `EXTENDED`, holding no lock, as it did in that release.

So until its reload, such a node keeps that release's bug: if the extender is killed or dies, others can be shown a size that its kernel still lacks.
A short wait for its answer would prove nothing, and the extender's own announcement is already given 20 ms.

## Test

`upgrades::an_extender_waits_for_an_older_opener_without_keeping_the_lock` in `crates/fs/tests/fs`.
