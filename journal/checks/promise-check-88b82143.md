# The promises at `88b82143`

A tester (a model) that wrote none of the code had 35 minutes, a release build and Linux 7.3. It had three cores of a machine whose load was 100 to 430, and clusters of three or four nodes.

**No confirmed data was lost under faults, no read gave a stale or invented byte, and `fsck` was clean after every run.** But the check fails. The [turn of renames](../decisions/renames-take-turns.md) jams in three ways.

## Finds

All were open at that commit. [1 to 3 have been fixed since, and most of 4](../bugs/the-turn-of-renames-jammed.md). Causes are from reading, unless a row says otherwise.

| | Find | Cause |
|---|---|---|
| 1 | With no fault of a node, and five jobs killed each second, renames waited for over 45 s. With 1.5 a second the slowest took 1.3 s. | The turn changed hands about once a second. A killed caller's second try still queues, and keeps its reservation until it has been quiet. |
| 2 | A node that left took 31 s and exited with 1, in two runs. In a third, leaves took up to 21 s. All renames of directories waited. Of 16 reloads beside such renames, 6 took about 6 s. At `e0fb3075`, none of 16 took a second. | A reservation outlives the end of serving, and the leave waits for its lock. |
| 3 | Once, an upgrade held up those renames for 30 s and was then refused. | A second try that waits for the turn keeps the hand-over from falling quiet. Whoever has the turn needs a request that the hand-over holds back. |
| 4 | At takeovers, 26 renames said `ESTALE`. This was known. | All 26 overlapped a fault of the renamer's **own** node. So a successor probably does not know a second try for one. |
| 5 | With no fault, 4 of 5,400 renames said `ESTALE` when nodes raced to claim a file that they had open, and whose name kept coming back. None of 8,600 did at `e0fb3075`. | Since `ecc49e78`, whoever has lost a race for a file gets no turn. |
| 6 | [A file that an overlay has copied up says `ESTALE`](../bugs/an-overlays-copy-is-stale-without-its-origins-name.md). It was known for two nodes, and takes only one. | Partly traced. |
| 7 | [A successor serves a disk that was put back](../bugs/a-disk-was-put-back-under-a-live-node.md#what-a-successor-knows-of-it), and lacks a synced file, if the snapshot has the last heartbeat. The manual says so, but P33 promises otherwise. | It was not told of the last commit. Fixed since. |
| 8 | After a reload, the old node can stay a zombie of its supervisor for over 30 s. No harm was seen. | Not traced. |

To see 1 and 2:

    tests/promises/check.py DIR --nodes 4 --seconds 40 --jobs names,bursts,moves --seed 105 --faults '' --client-kills 5
    tests/promises/check.py DIR --nodes 4 --seconds 40 --jobs names,bursts,moves --seed 105 --faults restart --calm 0.5 --client-kills 0

**Wrong guesses.** The slow reloads were first put down to 3, until a log said "slow to leave". 1 and 2 passed for one bug until each was run alone.
A test for 2 held a second try at its failpoint while its node began to leave. That node left at once, so 2 takes more than this, and the test was dropped.

## The runs

All had four nodes, and no writable mappings.

| Run | Calls | Faults | What failed, besides the offset after an append |
|---|--:|--:|---|
| Plain mounts, seed 101 | 51,249 | 18 | F3 (3), F19 (3) |
| `--mount-with=--rejoin`, seed 104 | 83,853 | 8 | B6, B7, B11 and D10 by find 2; F7 (2), F3 (1); B4 and A4, since space had not returned after 30 s |
| Scene `rejoin`, seed 102 | 114,072 | 12 | B7 and R6 by find 3; find 4 (3), F7 (3), F19 (3), A4 |
| The same with faults of nodes only, and no upgrades, seed 106 | 139,111 | 42 | Find 4, F7 (1), A4 |
| Scene `reload`, from a real `e0fb3075`, seed 103 | 138,528 | 24 | Find 4 (7), one `ENOENT` from `getcwd`, F19 (1), A4. No job was killed. Three of the four reloads from new to new took 6 to 8 s. |

The scene `reload` is new. Three earlier runs of it met mistakes in the scene itself. One of those judged 203,185 calls, with find 4 (1) and F7 (2).

Only the scene `rejoin` and its kin tell the judge that mounts rejoin. With `--mount-with=--rejoin`, a kill ends the supervisor too, and the check waits only 30 s for space that F20 keeps for 60 s.
That fits the failure of B4 and A4 there, which was not traced further.

| Promise | Verdict |
|---|---|
| C13 | Known, and outside: every violation is the descriptor's offset. No append was lost, torn or out of order. |
| F1 | Real: find 4. The `ENOENT` from `getcwd` is a known issue. |
| F3, A4 | Known issues. |
| F7 | Real, and not load: killed jobs lived for up to 6.4 s, each beside a fault. Most waited in the kernel for a lock that another call had, which is known. One waited for 1.3 s in `fsync`, and was not traced. Find 2 makes these waits longer. |
| F19 | Undecided. Seven calls took 0.3 to 0.5 s, where the slowest without a fault took 0.1 to 0.3 s. The load can explain that. |
| R8 | Held: none of 782 jobs that met a takeover was killed. That does not show that the earlier find has gone. |

## Earlier testers' reproducers

Of 25, 22 showed nothing. At least seven of those end at a refusal, and so test little. One lacked `h5py`. Two still show, and neither is a wrong answer or in the rare bugs:

- With an old kernel's features, `--confirm-within` does nothing, and no line of the log says so.
- One idle node that is 20 ms away made a near node's reads of fresh files take 13 s for 0.4 s. `top` calls all nodes well.

## The second reading

| Change | Verdict |
|---|---|
| `ecc49e78`, the revert | Complete. The test that went had tested only that wait. |
| `ecc49e78` and `eb5eb096`, the turn of losers | They cost errors and no wrong answer: find 5. No file or directory was claimed twice or lost in 1,866 claims. Neither commit has a test of its own. |
| `8d2e3e1a` | Sound, and its test is stricter. It guards only `--mixed-luns`, and goes by the URL, so a copy that is served at the original's passes. |
| `rolling.rs`: all appenders stop first | **Looser:** none read the log while another appended. And two other tests had the same race. Each appender now reads up to the log's size, and they stop in turn again. |
| `supervisor.rs`: it waits for heartbeats | **Looser:** its race was find 7. The wait stays, and that corner now has a test that is expected to fail. |
| `programs.rs`: the writers no longer truncate | **Looser.** Truncates are back as a known race, with the same checks and 6 renames for 30. It takes 25 to 75 s, and only `scripts/soak` runs it. |
| `jobs.rs`, `killing.rs`, `upgrades.rs` | As strict, or new. |

The tests of formats already have a volume of `e0fb3075` with journals to replay.
Finds 6 and 7 now have tests that are expected to fail. So do `access` of an immutable file, the path of an `O_PATH` descriptor, and O55.

## Not tried

Mounts without `--buffered` or `--rejoin`, writable mappings, several LUNs, quotas, gateways, other kernels, and anything of scale.
Finds 4 and 5 have no test. Nor do the earlier finds in `lun list`, `top` and snapshots, or the refusal beside a listener on IPv6.
