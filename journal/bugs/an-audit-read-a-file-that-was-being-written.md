# The benchmark's audit read a file that another machine was still writing

## How it showed
`every_workload_is_clean_with_one_mount_on_each_machine` reported a wrong answer on tmpfs in 10 of 96 runs, always as `private` ended.

## Cause
Each driver began its audit as soon as its own load was over. The drivers start some milliseconds apart, so another could still be at work. `private` writes
its files in place, and the audit took an empty one for a wrong answer. A real run on several machines could have blamed the volume in the same way.

## Fix
A driver tells the others when its load is over, and audits only once each of them has said so, or has fallen silent.

## Test
`no_machine_audits_while_another_still_writes`, in `tools/bench/tests/local.rs`.

## Cost
The drivers have one more message, so all drivers of a run must be of one version.
