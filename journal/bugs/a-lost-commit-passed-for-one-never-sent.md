# A commit that the array had lost passed for one that was never sent

Found by a review. The array confirmed a node's last commits and did not keep them, and the node then died. A synced file had its old bytes, and nothing said so.
A lost write of the journal's head did the same to all its commits: the journal still looked closed.

**Cause.** A replay ends at the first place that holds no commit. Only a later commit can show that one is missing.

| Option | Verdict |
|---|---|
| Write each commit twice, at once | No second round trip, but a new layout. An array that drops writes for a moment drops both. Not built. |
| Tell the journal's end in heartbeats, or to a peer | Only notices the loss, and only if the commit waits for that too. Not built. |
| WRITE AND VERIFY | One round trip, but it is optional, and a target may take it for a plain write. Not built. |
| **Read each commit and each head back before it counts** | Chosen. It needs no flag and no new code: `write_and_verify` writes again, and then takes spares. |

A commit that the array garbles as it writes it is mended in the same way.

**Cost.** One read for each commit, in a row with its write, and two for each checkpoint. So whatever waits for a commit waits for one more round trip to the disk: `close` after a write, `fsync`,
the handing on of a changed file, and with `--rejoin` every change. Four commits may now be in flight for two, so that as many are being written as before.
The read has since been [sent along with its write](../decisions/round-trips-of-a-write.md).

In the simulator, 48 nodes move four directories into each other, at 20 ms a command (`no_move_starves_while_all_nodes_tangle_a_few_directories`):

| | Seeds | The median move | Seeds with a far slower median |
|---|--:|---|---|
| Not read back | 23 | 41 to 44 ms | none |
| The same at 40 ms a command | 3 | 81 and 82 ms | one, 757 ms |
| Read back, two in flight | 3 | 73 and 81 ms | one, 371 ms |
| **Read back, four in flight** | 23 | 43 to 82 ms | one, 210 ms |

The slow seeds look like [the tangle's bad state](tangled-moves-starve.md), which a slower commit makes likelier whatever its cause. They exceed that test's limit, so a change that only deals the seeds anew can fail it.
Real nodes were not measured.

**Left.** An array that shows the write and drops it later, as for [an inode](a-lost-write-of-an-inode-gave-old-bytes.md). A commit that cannot be read back is confirmed: a replay stops at such a sector and names it,
unless it reads again by then, and the write was lost as well.

**Tests:** `a_last_commit_that_the_disk_has_lost_gives_no_old_bytes` and `nor_does_a_lost_write_of_the_journals_head`, in `crates/fs/tests/fs/sums.rs`.
