# Two tests of racing renames fail on a starved machine

**Both are open, and neither is traced.** They were found by [the last runs](../checks/final-runs-after-23b594c7.md) of the whole suite, at e24fddff, with 30% of the processors' time taken away and a load of 50 to 140.
Neither test has failed in a plain run, so neither has the mark `race`.

## An open file keeps its old path

In `so_have_those_that_all_nodes_rename_at_once_while_they_are_written`, three nodes rename three files that all have open and append to. After a rename had returned, `/proc/self/fd` on another node still had the old name. No node was suspected.

| Starved runs | Old paths |
|---|---|
| The test alone | 2 of 85 runs |
| The same calls from a script, at 23b594c7 | 1 of 5,737 renames |
| The same at e24fddff, side by side | 3 of 5,798 |

So the last changes did not bring it. The path had no "(deleted)", so the dentry was not dropped: [the repeat](a-renamed-program-keeps-its-old-path.md) was either late or given up.
`hear_of_rename` gives one up without a word in several ways: after three thwarted walks, if the name cannot be expired, and if a lookup ends it with `ENOMEM`. To log which is the next step.

## A rename says `ESTALE`

In `opposing_renames_of_directories_neither_deadlock_nor_make_a_loop`, one rename said `ESTALE`, once. In that run one node had kept the turn for over 3 s.

Our first guess was [the longer wait for a young pledge](renames-of-directories-queue-for-one-turn.md#under-overload), whose 5 s are also how long a second try may be in the way.
A script that makes the test's calls under starvation did not bear that out: 8,121 moves at e24fddff and 4,075 at 23b594c7, in the same time, had no such error and no wait over 1.5 s.
So that change stays, since it comes with twice the rate. **It is not ruled out.**
