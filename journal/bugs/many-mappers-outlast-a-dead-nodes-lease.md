# Many mappers keep a dead node's pages for longer than it has stated

**Fixed where the watchdog can be heard.** Found by a tester (a model).

## How it showed

200 processes had touched one mapped file of 48 MiB. Their node, which had no `--rejoin`, was killed. Another node's write and `fsync` returned after 0.65 s, and loads gave the old byte for about a second more. With 1,000 it was over 3 s.
Sixteen were enough beside sixteen busy jobs.

## Causes

**The watchdog's priority had no effect.** It has a session of its own, and Debian's kernels share the processors among sessions. It now sets its session's priority too. With that the tester saw the pages go after 0.1 s, where they had been stale for a second.
A control group with a processor controller confines it in the same way, which is not mended.

**A drop takes pages times mappers,** and [the node reckons only bytes](../decisions/pages-of-a-dead-node.md#wrong-guesses). Its locks and its lingering ended by time, even while its watchdog could be heard and was at work.

## Fix

A time now ends the wait only for a watchdog that does not say that it is dropping pages.

- **Pages without a pin** hold up the node's expiry. The watchdog answers the notice of the fence with `Dropping`, and the recoverer asks on (`cluster/src/recovery/notice.rs`). Before, that of a dead node without `--rejoin` said `Ready` at once.
- **Pinned pages** prolong the lingering, by a new question. Every member asks it before it strikes an abandoned node off the list, and finds the watchdog in that slot's heartbeat (`liveness/lingering.rs`).
- A watchdog that has said so is trusted for 2 s without another word. **A first version asked once** whether to list a node whose time was over, and one missed answer let its files change. Now any that has been heard is listed.
- If its machine takes the call, it has 2 s to answer, and a call that fails is made once more. **At first it had one try of 0.1 s** if the fence came late, and one run in fifty was stale with 30% of the processors withheld.
  A node that has asked for an early fence keeps the 0.1 s, since its successor ends the jobs whose pages were late.

A sweep counts as dropping while its processes run or can run. One that is blocked does not, since a paused node's dirty page would keep everybody waiting. Once the node has ended for good, it counts until it has slept for 5 s.

| Killed with | Before: the write returned, s | Old bytes for | Now |
|---|--:|--:|--:|
| 3,000 mappers of 48 MiB | 0.63 | 1.9 s more | 2.6, and none |
| 600 of 512 MiB | 3.2 / 3.3 | 2.1 / 8.3 s more | 14.2 / 14.8 / 8.1, and none |

The machine was busy, and the last column is of a development build. In its last two runs the pages went 0.3 and 0.2 s before the write returned, so the drops did take so long.

To multiply the reckoning by the descriptors would miss mappers that fork, and would have 64 renderers drop their textures at 2 GiB.

## Cost

The waits have no bound while a drop goes on, so a change can wait for over 20 s, and a dead node can keep its locks for over 30. The other choice is a stale read.
With `--writable-mappings` the watchdog cannot tell pinned pages from the others, so there the whole recovery waits for them. A node that is stopped together with its watchdog is recovered 2 s later, unless it has asked for an early fence. Each member reads one sector for each lingering node.

## What is left

A watchdog that cannot be heard still gets only the stated time: its machine is cut off, or its port is closed. Others cannot tell that from a loss of power, and [must go on](../decisions/pages-of-a-dead-node.md#why-only-a-power-switch-can-end-it).
A recoverer of 0.2.0 does not know the new answers. And a member that joins once the dead node's slot has another tenant ends the lingering after 19 s.

## Test

`many_mappers_load_no_old_byte_after_their_nodes_death` and `the_watchdog_comes_before_jobs_in_other_sessions`. In the simulator, the three of `terms.rs` that use `die_slowly`, and `a_watchdog_that_takes_the_call_and_is_slow_to_answer_is_waited_for`. For the rest, `many_mappers.py unheard`, which is expected to fail.
