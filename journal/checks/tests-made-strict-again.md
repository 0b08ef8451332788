# Loosened tests, made strict again

| Test | Now | How it comes out |
|---|---|---|
| The restores of `torture --rejoin --trash` | On node 0, the busiest, as before `6c2263db`. A run that restores nothing fails. | The short run passes. |
| The drills' load | 8 operations a second for each node, as before `e2c79b85`. | Not run on 1,024 nodes, where it is expected to fail. |
| The simulated crowds | 1,024 nodes for a split, a rack with and without `--rejoin` and its return, and a blackout that needs resets. The old bounds and rests hold. The tests of 256 stay. | All pass. Each takes 80 to 100 s on a busy machine. |

## A test that misread a log

`rolling_restarts_through_the_whole_farm_leak_no_slot_and_no_key` failed once, in parsing the first line that had the word "mounted".
By reading, that was the refusal of a peer that "has mounted a copy of the disk": it is the only other such line that a starting node can log. All tests now wait for the exact words of a mount. No limit changed.

## A test that went on too early

`root_of_a_user_namespace_has_the_rights_that_a_local_file_system_gives_him` failed once at a load of 200: the kernel refused its map of ids, which involves no mount.
It took any difference between two `readlink`s for the new namespace, so a failed one would do; that is the likely cause, and not proven. It now waits until `unshare` has become `sleep`.
