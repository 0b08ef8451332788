# A second look at the changes to bytes, sizes and pages after `4eb8f01`

A tester who had written none of them read the tests that they changed, and tried them on real mounts.

## The tests that were changed

| Test | Verdict |
|---|---|
| `an_append_of_many_segments_is_not_torn_by_another_nodes` | Weaker, with cause: it takes 256 of 600 bytes. Its scene holds the second piece until another append has returned, so only bytes from the caller's memory could do better. It still demands exact contents, and a new test demands 900 full counts in a race. |
| `later_pieces.py` | Stricter. Two tests with failpoints replace two races, and compare the whole file. |
| `copies.rs` | Stricter: three expected failures must now pass. One of them still passed if every `fsync` failed. **Tightened.** |
| `rings.rs`, `mappings.rs` | Stricter: expected failures must now pass, one in six variants. |
| `stale_pages.rs`, `page_filled_without_lease.py` | Stricter: no fill at all without a lease. The wait fell from 28 s to 12 s, but `--fence-after` fell too, and the new test fails with `4eb8f01`. That a fault *ends* on a slow disk is now demanded only with `stated-leases`, as the changelog says. |
| `old_end_on_a_paused_node.py` | Weaker without cause: its replacement had no asynchronous read. **Restored,** and that found `ECONNABORTED`, below. |
| `seek_as_its_node_is_killed.py starved` | Its replacement demands the same of the seeks, and `ENOTCONN` of a `sendfile` besides. |
| SQLite | Stricter: the same scene, and the refusal must be about a lock. |
| `sizes.rs` | An expected failure became a demand for `EOPNOTSUPP`, by decision. The one new test that allows `EIO` has an expected failure beside it. |
| `a_size_is_not_taken_for_raised_while…` | It waits 60 s, not 5, but its kernel now also says that the raise has not begun. The case in which it does not say so was lost. **Restored.** |
| The simulator's seeds 74031642 and 74140067 | Both were expected failures. Both pass now, which proves nothing, since any change moves a seed. The truncates have two other tests; the row on failing seeds has none, and now says so. |
| `judge_on`, in `rig.rs` | Weaker: a long run no longer adds the three single-user kinds of mount, even to scenarios that have only root. Not restored, since the scenarios do not say who their callers are. |

## What was tried

Up to four nodes, each in a network namespace, with jobs of ordinary users, on six cores of a machine with a load of about 60. A development build was compared with a release build of `4eb8f01`, in one run each.

| Scene | Result |
|---|---|
| Twelve readers check bytes, size, mode and `access` of a file whose mapper stores, truncates and changes its mode. It is killed, with or without its watchdog, paused, cut off, or leaves. Some of that with `4eb8f01` as a reader or as the mapper. | No wrong answer, and no hang. After one cut the size was not that of the last truncate, which had not been synced. [An idle mapper](../decisions/mappers.md#what-it-costs) now holds up readers when it is silent. |
| Six appenders of 600 segments, under stalls of 3.6 s, a slow disk, pauses and kills | No record was split. **A node that left tore one;** [fixed](../decisions/appends-in-pieces.md#what-it-costs). |
| `sqlite3` in WAL mode on four nodes, of which one is killed or leaves, or is `4eb8f01` | No commit was lost. **A busy node kept all others out;** [mostly fixed](../bugs/stores-died-after-their-lock-was-given-up.md#nodes-take-turns). |
| Fourteen kinds of read across pauses and stalls | **`EPERM` and `SIGIO` under a write lease;** [open](../bugs/the-gate-breaks-a-write-lease.md). |
| Reads on a node that is paused, fenced and woken | **`ECONNABORTED` for `ENOTCONN`;** [fixed](../decisions/read-gate.md#on-a-dead-mount). |
| A kill after two stalls of the disk | **The recovery took 8.6 s;** [fixed](../bugs/page-is-filled-without-a-lease.md#fix). |

## What waits for a silent node

It had 2 GiB mapped. Seconds on another node, with those of `4eb8f01` in brackets where they differ by more than 0.1:

| | Killed | Paused | Cut off, or without power | Killed with its watchdog |
|---|--:|--:|--:|--:|
| `read`, `stat`, or a read-only mapping | 0.1 | 0 | 0 | 0 |
| `rename` over it, `unlink`, `link`, `chmod`, `utime`, `setxattr` | 0.7 | 0.6 | 0.7 | 0.7 |
| A write or truncate, if it had only read the file, or had unmapped it | 0.7 | 3.0 | 1.5 | 0.7 |
| The same if it had the file mapped, or a fault in a writable mapping | 0.8 | 3.0 | 9.5 (1.5) | 9.6 (0.7) |
| A fault in a read-only mapping, on the node where that write waits | 0.8 | 3.0 | 9.5 (1.5) | 9.6 (0.7) |

The last row is no change of contents. It waits because a write holds off its own node's fills from before it asks for the lock. To let them pass, the write would have to back out and start again. That has not been built.

## The tests that changed after this check

Somebody who wrote none of them read these changes. No fix was taken out to see its test fail.

| Test | Verdict |
|---|---|
| `a_copy_that_finds_all_its_pages_present_is_kept` | Stricter: `fsync` must succeed. |
| `cache/size/tests.rs`, `terms.rs`, `rings.rs` | As strict. Each has one more test, and the old ones play the same scenes. |
| `on_a_paused_and_fenced_node…` | Stricter: two asynchronous reads must say `ENOTCONN` too. |
| `a_read_that_a_killed_node_had_held_up…` | It makes the same demands. A failpoint now holds the read, since a node without a lease no longer takes one, and a new test demands that. The two do not cover a forced unmount while reads are still queued at the gate. |
| `strays.rs` | Stricter: three known races must now pass. They are skipped before Linux 6.17, so what remains of that known issue has no test. |
| `with_a_silent_owner`, in `walking.rs` | As strict. Only the set-up changed, and it still shows that node 0 has answered for the directory throughout. |
| `with_a_hole_that_cannot_be_finished`, in `punching.rs` | As strict: the same demands, on a volume without features, which is what it had before. Volumes with `retired-blocks` have four new tests, one of which was an expected failure. |

`the_previous_release_is_replaced_one_node_at_a_time…` failed once meanwhile. The rig joins a command's two outputs, and the test took a log line for the start of the JSON. It now skips log lines, as the other tests of recovery do.
