# Arrays, fences and sectors after 4eb8f01

A check by someone who wrote none of that work.

## Is each changed test as strict?

| Test | Change | Verdict |
|---|---|---|
| LIO: `writes_in_flight_on_a_portal_group…` | `resets == 0` went. | It had a cause: the new path is now registered after the writes were sent, so a drain resets. But nothing bounded the resets. Now at most one for each failover, which passes on LIO. |
| LIO: `so_it_does_while_each_of_two_portal_groups…` | One path, not two, and a timeout of 3 s. | As strict. The count is still exact, and the checks of data are the same. |
| torture's `has_every_path` | `== controllers` became `>= 2`. | **Weaker without cause:** a surplus registration could stay for ever. Exact again. |
| `a_new_login_waits_as_long_as…` | No wait if the last path breaks unannounced. | As strict. Each of five cases has an exact time. The new one follows from the promise of durability within a second. |
| `if_that_write_lies_behind_a_lost_portal…` | 22 s became 30 s after a failure. | 22 s was wrong, but **30 s asserted nothing,** since `until` gives up then. Its 16 seeds log 20.1 s (9), 23.7 s (3) and 26.1 to 26.2 s (4). The survivors' own drains wait 20 s for the held write, and in the slowest case two spells of 3 s follow. Now 28 s, with the 2 s of slack that the others have. |
| `a_node_writes_only_heartbeats_to_a_snapshot…` | Its own heartbeat sector is exempt. | Weaker by one sector, with a cause: a slow journal must not hold heartbeats up. |
| The scene `NoResets` | The fault comes after `mkfs`. | As strict. `mkfs` now refuses such a disk. |
| `an_unfinished_repair_stays_marked…` | 8 blocks of room became a debt of 64. | It now demands the exact error, but of another situation. See the gaps. |
| `but_it_replays_no_node…`, `nor_does_it_move_a_head…` | The volume lacks `sector-bypass`. | As strict for the volumes that they covered. New tests cover the feature, and compare all contents. |
| `the_largest_view_fits…` | Five lingering nodes beside 48 changes. | Stricter. No head with bypasses is encoded, but each kind is held to its share of bytes. |
| The former expected failures of drains, LIO, control sectors and thin disks | Plain tests. | The same assertions, some on more seeds. |
| The cluster's `Farm::connect` | It asks for every path. | That keeps the old scenarios. So these tests do not cover the default's spares. |

Two gaps are open:

- `if_its_journal_is_slow_to_read…` does not compare the disk with the snapshot, though that is the case in which a node once damaged it.
- No test repairs a marked volume whose files share blocks with a few blocks of room, which was the old situation of `an_unfinished_repair_stays_marked…`.

## As an administrator

| Tried | Result |
|---|---|
| `check-disk` on a blank disk, a volume, a crashed volume, ext4 and random bytes | The whole disk's checksum stays the same. |
| The same on a mounted volume | Refused. But a node that is paused for 4 s passes for dead, and the trials are made. It went on afterwards. |
| **SIGTERM during the trials** | The reservation stayed, so other software could never write that disk again, and a second run did not clear it. Now the trials outlast one signal. After SIGKILL it still stays, since its key looks like a sentinel's. |
| SIGKILL while the table of registrations is full | Two nodes mounted and five were refused. 15 s later the stray keys were gone. |
| `mkfs` on ten weak fences | The four without a proof are refused, and left blank. |
| Two nodes of `4eb8f01` and three new ones on four portals, with kills during failovers, and then `features enable` during another | 16,885 confirmed files in three runs, one with `preempts_without_waiting`. None was wrong, and `fsck` was clean. |
| A wrong `--volume`, for nine commands | Each refuses. The ID with the colon that `status` prints after it was refused too; fixed. |
| `features enable URL a, b` | Refused; fixed. |
| CHAP files | All line ends work. A byte-order mark and UTF-16 did not; fixed. A stray space gave only "authentication failed", and is now named. To trim it would break secrets that work. |

The first test of the signal passed without the fix: it waited for a slow sector, which is also read before the trials. It now waits for the reset.
