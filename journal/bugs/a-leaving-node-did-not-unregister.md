# A leaving node never finished unregistering

**Fixed,** together with a second hang that its test found. No data was at stake in either, since the node has synced by then.

One of about 10,000 seeds of the simulator with `--trash --quotas --scrubs` failed with "40s were not enough until every node has left". It was seed 5380, on a build from the hour after the trash was added.

## The cause

A path that is lost cannot give up its registration, so another path must drain it. That one must be admitted, vetted and not surplus, and a path in standby cannot be vetted.
But a leaving node admitted no further path as long as any was admitted and logged in. So a path that could not drain kept out every path that could.

The seed's log, read beside `Registrar::next_step`, gives this order. The log does not show registrations, so those are inferred.

1. The node unregistered one path. A reset cut the second short.
2. The disk had changed its portal group tags, so that path's target port was gone for good.
3. A spare in standby was taken into use, and admitted. It could not drain.
4. Two active paths were chosen in its place, and were never admitted.
5. It became active itself, but was surplus by now. Nor could it retire, for that takes an admitted successor.

The change of tags and the ten connections a second looked like the cause, and were not: a lost path logs in for ever. One dead controller, and another that has come back in standby, are enough.

**A leaving node now admits paths until it has one that can drain.** The rule uses the drain's own choice of a path, so the two cannot differ.

## The second hang

A new test upsets three of four controllers at random while a node leaves. With only the fix above, 1 of its 3,000 seeds still hung.

One path was admitted and logged in, but unavailable. The node admitted the other in order to drain it. While that was being vetted, every registered path counted as admitted, so the node unregistered it again. This went round ten times a second.

**A node now unregisters only while every path that may be registered works.** Until then it keeps the paths that it has.

Neither change touches what an admission or a drain must prove, only when the registrar begins one.

## Tests

They are in `tools/disk/tests/choosing_paths.rs`.

| Test | Hangs |
|---|---|
| `a_node_leaves_through_a_spare_if_one_path_is_dead_and_the_other_comes_back_in_standby` | without either change, and not with the first |
| `a_node_leaves_though_its_last_registered_path_becomes_unavailable` | with only the first |
| `a_node_leaves_whatever_becomes_of_the_other_controllers_while_one_serves` | in 1 of 3,000 seeds with only the first, and in none of 20,000 with both. The suite runs 300 |

At first the last one also seemed to show keys left behind, in 71 of 3,000 seeds. They were the candidate and draining keys of the node that stays. It now looks for any key of the leaver's family.

2,600 seeds of the simulator passed, 600 of them with `--trash --quotas --scrubs`. Seed 5380 is not kept as a test, since it need not take the same course on another build.
