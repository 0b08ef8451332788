# A rename gave up on a node that was still following it

## How it showed

`a_directory_is_followed_while_jobs_keep_renaming_between_other_directories` failed now and then on a busy machine, last for a tester (a model). After the rename had returned, a job's path was
`old/1/below (deleted)` or `new/2/below (deleted)`. With 60 busy loops and four copies of the test on four cores, it failed 2 runs of 16.

## Cause

Three limits were counted by the clock, although the work that they wait for takes as long as the machine is slow.

- The mover gave a node 0.5 s for each answer, and asked ten times. A node that is putting hidden dentries back says "not yet" at once, so the ten could be used up in a few round trips.
- A gap in the jobs' calls closed after some 30 ms, whether or not the node's walk had had a processor.
- Gaps were made for one second in ten, so a move that missed the first second got none while its mover still waited.

The failures do not say which of these each run met.

## Fix

- A gap stays until the node has made a whole try in it, and gaps are made for at least 100 tries (`calls/gaps.rs`).
- The follower says when waiting is of no use: after 32 tries during which no call in the way has ended.
- Otherwise the mover waits for a node that is not silent: 5 s for an answer, and 15 s in all. Some limit must stay, since it holds locks of its own kernel.

## Test

`a_rename_waits_for_a_node_that_is_slow_to_hear_or_to_follow`, in `tests/coherence/moving.rs`, fails without the fix. Under the load above, the first test now passed 32 runs of 32.

## Cost

The first rename of a directory after a cut between two live nodes can wait 5 s, where it waited 0.5 s.
