# A timeout, or a guess, passed for proof that a write had ended

**Fixed for fences wherever the array gives a sign of the write.** Found by a review, and then shown in the simulator.

## How it showed, and why

In each case an old write landed on a newer one, or after its node's replay.

| | Cause | Fix |
|---|---|---|
| LIO held a dead node's write for longer than `--disk-command-timeout`. | The fencer gave up its logins at that time, though each unanswered one showed that the write was still there. | It goes on for as long as they are held. |
| A portal group of LIO hung with a live node's write. | The node moved to another group at that time, however short. | It stays for 3 minutes at least while the group holds its logins and a write is in doubt. |
| A controller hung with a write, and the other refused resets. | The refusal counted as a reset after that time, all of which the write had spent frozen. | Time counts only while resets are answered and no portal holds a login. |
| One process had a short `--disk-command-timeout`. | Its fences went by that. | A fence waits 3 minutes at least. |
| On a volume without `drain-marks`, the array gave a draining node its plain key back. | The fencer guessed from its own logins whether that could have happened, and went on at once if its reset was refused. | The guess is deleted. A victim that has no mark and lacks a path needs a reset. |

## Test

`cluster/tests/simulated/late_writes.rs`, and `nor_does_one_that_a_hung_portal_group_holds_for_longer_than_the_command_timeout` in `disk/tests/choosing_paths.rs`.
On the real LIO, the test with two portal groups kept failing after this fix: it waited a minute for a fence that now took 180.7 s. It now sits that time out, and fails if a replay comes sooner.

## Cost

Those recoveries wait for as long as the array hangs. Without `drain-marks`, a death costs a reset during a failover, and always if the array has more ports than a node uses. Where resets are refused, that is 3 minutes.

## What is left

A fresh mount now [refuses](../decisions/proving-a-fence.md#at-a-mount) an array without resets, LIO and FreeBSD's target with several portal groups, and LIO with a given name.

**A reset that does not wait is outside.** It counts only on an array of an unknown make, and only where no login could end the victim's session, as behind a controller that is lost.

1. The write is in the array's hands, and its sender is dead or fenced. Only the array can end it.
2. An initiator has three ways to ask for that: PREEMPT AND ABORT, a login under the session's name, and a reset. By the standards each is answered only when the write has ended. A fence has by then sent the first, tried the second and sent the third.
3. An array that answers too early cannot be told from one that does not. No command makes it hold a write, and none lists the writes that it holds.
4. The node cannot make the write harmless. It may be aimed at any block of the dead node's files or journal, at any later time, and those blocks must be read and written again.
5. To wait for the login is to wait for the lost controller, so no array with two would fail over. To refuse every make but the three that were read is to refuse every such array.

So only a change to the array, or that controller's power switch, can help. It is of a kind with an array that confirms a FUA write and has not stored it. OCFS2 and GFS2 switch the node off, which ends no write inside the array either.

The first three cases below stay only for mounts that were running.

- **A write that outlasts the timeout with no sign of it:** behind a portal of LIO that takes no connections, or on an array that works and refuses resets. The only alternative is never to recover.
  `so_it_is_for_a_write_of_which_such_an_array_gives_no_sign` is expected to fail.
- **A live node's write that a hung portal group of LIO holds for over 3 minutes.** It was tried to have the node stay for as long as the group hangs. A node on the other group then took all the rest for stranded and fenced them,
  and `a_node_on_another_portal_group_does_not_fence_those_that_wait_for_the_lost_one` failed. That is no failover at all, so it was undone.
- **A shared `--initiator-name` on LIO.** To refuse a name that is registered would refuse every remount, upgrade and tool behind an access list, and the machine that made the volume, whose name the sentinel has.
  A victim whose session has been ended reads its fence before it writes again, so this needs a session that the fencer could not end. The stand-in disk does not go by names.
- **[A write on the wire to a hung controller](write-on-the-wire-outlives-the-fence.md),** if the reservation is cleared too. A replay could wait until every session is known to have ended. But a controller without power looks the same to
  the sender of that write, so no node would be recovered during any failover.
