# `torture` saw a recovery 31 s after it had ended

**Open.** The search found and fixed a stall of 30 s in `status`, which is not the one that was seen.

## How it showed

The run of 18 minutes on `f882452` failed by one recovery of 51.7 s. The node had been cut off from the disk. Its recoverer logged the end of the recovery after 18.5 s, as in the run's four other such cuts.

## Cause

Not known. `torture` learns of a recovery by running `allmend status` ten times a second, so one of those runs, or its start, must have taken half a minute. The load went on meanwhile.
The run had two controllers and the preset `nasty`. Faults come one at a time, so both controllers were up.

## What was tried

| Guess | Trial | Result |
|---|---|---|
| `fork` waited for a thread that had mapped a file of the cut-off node | Reading `f882452` | Wrong: only children map such files. |
| The child's `exec` closed a file on that node | The same | Wrong: the load's threads have descriptor tables of their own. |
| A fencer's reset swallowed a command, which timed out after 30 s | 40,000 simulated runs, with a reset at a random moment | None took 10 s. `nasty` answers aborted commands anyway. |
| A connection broke in place of an answer | 40,000 simulated runs that lose one answer in ten. 2,127 real ones of `4eb8f01` that lose 8%, and 33,371 under `nasty` | None took 10 s, and no real one 0.2 s. |
| A controller hung, died or changed its state | Simulated, at a random moment | **Two stalls in 2,700 runs: 10 s and 30 s.** See below. |
| It takes the cut itself | `torture --nodes 6 --rate 1000 --duration 10m --races --controllers 2 --faults unplug --seed 20270105`, with `4eb8f01` as `--binary` | 28 cuts; the longest recovery took 19.4 s. Of 930 runs of `status`, the slowest start took 0.10 s, and the slowest run 0.65 s. |

The run of 64 nodes has not been repeated. `torture` now writes `logs/status-runs.log`: when each `status` was asked for, was running and ended, and its warnings. So a second case will show whose time it was. The check is unchanged.

## The stall that was found

A new session let the URL's portals race only as far as a login, and dropped the losers. The winner then had to list the portals and identify the disk alone, because no other path may be used before it can be compared with the first.
If its controller failed in that millisecond, any command or mount failed, after up to 30 s, although the other controller was sound.

Now each portal goes that far by itself, and the first to arrive wins (`reach_any` in `iscsi/src/connect.rs`). That costs each loser a few more reads. Starting again when the first path is lost would cost none,
but would wait 5 s to learn that a controller has hung. After the change, none of 40,000 runs failed or took 10 s.

It cannot be what `torture` saw: no controller failed then, and a `status` that fails ends the run.

## Test

`crates/cluster/tests/simulated/status.rs` has the three simulated trials. The first fails without the fix. What `torture` saw has no test.
