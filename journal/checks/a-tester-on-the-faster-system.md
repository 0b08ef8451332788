# The work on speed, under faults, up to 01d1594c

A tester (a model) read each change as it came, and ran it on real mounts with `--rejoin`. The work began at 5d4ea73c. Later commits than 01d1594c were not run.
The machine was shared, at loads of 90 to 800, so times are rough. 5d4ea73c and 01d1594c were release builds, and the others had `--profile quick`.

## Finds

| | What a user sees | Where | Runs; control | Now |
|---|---|---|---|---|
| 1 | **Synced data is lost** (B1, B4, B9). A file's creator keeps its lock while another node changes the file. It takes one kill, an eviction and one clean unmount. | 5d4ea73c | 48 of 188 files, twice; none without the kill | [Fixed](../bugs/a-dead-readers-row-hid-a-files-creator.md), and not seen at d8f28cab |
| 2 | **Healthy nodes hang** (B7). Three of six nodes run for 4 ms in each 0.7 s. They can beat but hand over nothing, and are their own strain, so nobody fences them. A `stat` of their files still waited after 60 s. | The new verdict, 08a16786 | 3 of 3; 4 s at 5d4ea73c, and 11 s with one such node | [Fixed](../bugs/a-slow-node-never-beat-again.md). The wait is 24 s at 01d1594c |
| 3 | A change that is asked for after a cut says `EIO`, beside nodes of 0.2.0 (R12). It had been begun without a read of the disk. | A saving in 287a3c18 | 24 of 24 calls; none at 5d4ea73c, or among new nodes only | [Taken out](../decisions/waits-of-a-change.md), and not seen at 3a59a8c1 |
| 4 | In a tree with a trash, a job removes one of a file's two names and looks at the other. A takeover in the next few round trips kills it (R4). | 5d4ea73c and 01d1594c | 3 and 6 of 24 aimed kills; none without a trash | [Fixed](../bugs/a-neighbours-write-killed-readers.md#every-other-change) |

The fourth was not traced. Probably the sweep's later work on the inode counts as a change that the job has seen.

The first showed once in the random runs, for three files, beside 0.2.0 and with the new lock values in the build. Both were wrong guesses at its cause.
Several aimed scenes then missed it. In most, the last fault was another kill, whose successor took the same partitions back and so hid the bug.

## The checker

Each of up to some thousands of *keys* is a name, a mode, an ACL, a range of bytes or a log whose state follows from a version. Any node may change a key, one at a time.
A look must fit a version between the last that had returned or been seen when it began, and the last begun when it ended. The checker noticed planted losses on 36 of 37 keys.

Jobs of ordinary users published into one hot directory, raced for its names, held files that others replaced, walked cold trees that others changed, appended and overwrote. One had 300 or 1,200 threads.
Up to two faults struck at once: kills, pauses, cuts, fences, reloads and restarts of nodes, and crashes, stalls, errors and torn writes of the disk. Each run ended with a crash of everything, an audit and `fsck --data`. That crash counts as one fault for each node.

| Tree | Nodes | Looks | Changes | Faults | Outcome |
|---|---|--:|--:|--:|---|
| 5d4ea73c, three runs | 4 or 5; once two of 0.2.0 | 512,000 | 64,000 | 141 | Known kinds only |
| dfed1bfb, c427ddc5, 20a8dddc and bb3f5b10 merged, five runs | 5; three times two of 0.2.0; once a trash and a quota | 649,000 | 63,000 | 241 | Find 1 |
| 92697302, fbdb2fee and 6f249109, with the locks, the verdict and LIO | 5 | 140,000 | 18,000 | 54 | Known kinds only |
| The same, with held files only | 10 | 26,000 | 3,800 | 38 | Held, and the space came back. One node's writers failed by a mistake of the rig's |
| 0b3faaba and a2e097a2, each merged with all but the work on commits | 6 | 158,000 | 22,000 | 95 | Held, with 6,600 names raced for |
| 3a59a8c1 and bed22949 merged, with 1,200 threads and kills of jobs | 4 | 105,000 | 13,000 | 48 | Held |
| 01d1594c | 5 | 70,000 | 11,000 | 34 | Held. The longest call took 19 s |
| 01d1594c beside two of 0.2.0 | 5 | 34,000 | 8,000 | 44 | Known kinds only |
| 01d1594c beside one of 0.2.0, with held files only | 10 | 23,000 | 7,800 | 35 | Held |
| 01d1594c on the stand-in with LIO's swaps, preemptions and logins | 4 | 76,000 | 8,600 | 27 | Held |
| 01d1594c with two controllers, caches of 16 MiB, and two plain mounts | 4 | 92,000 | 9,600 | 36 | Held |

The known kinds were changes in doubt beside 0.2.0, three renames that said `ESTALE` at a takeover, and once an `O_PATH` file that was freed during a cut.
Another script killed a node right after its changes around an owned directory had returned, some 400 times on the new code. Other nodes always saw the same links, sizes and times. That met find 4.

## The fixes that no tester had seen

| Fix | Trial | Outcome |
|---|---|---|
| Stuck records in the trash | 40 unreadable inodes, two nodes that need the space, and a kill meanwhile. Then the disk healed. Once more with expiry by `--keep`. | Room came after 45 s. All 40 files were restored, or expired, and `fsck` was clean. An unreadable extent tree was not tried. |
| Vetoed folders | Deep trees, forks, FIFOs and hard links in one | Removed. A symbolic link in one crashes Samba 4.17, also on a local disk without our module. |
| The open of an empty file in a takeover | 24 writers, while its reader's node was killed, stopped, frozen or cut off | The reader saw each write, and `ETXTBSY` held. |
| One cut link | It takes 35 nodes. | Only read. |

## The second reading

| Change | As strict? |
|---|---|
| F17, from 24 s to 20 s | Weaker, as the price of the brief's 30 s. F27 is stronger by as much. |
| R12 | A saving broke it while its test still passed, since that checks only the outcome. See find 3. |
| T1, `weak_swaps`, the locks' campaign | Stricter. |
| The rigs of `fs`, `locks` and `cluster`, `the_first_mount_tries_a_reset…`, `a_publish_whose_new_names…` | The same. |
| `a_command_counts_as_served…` | It asserts the opposite, since the rule has changed. It checks the new rule as closely. |
| `nor_do_they_land_if_they_were_waiting_at_a_hung_controller` | It has more seeds and a random wait. It is an expected failure, so no passing test is looser. |
| `sweep::in_a_crowd`, which is new | One ceiling fell from 24 lost nodes to 12, and the other rose to 72, with the fix of find 2. The aim stays an expected failure. |
| `a_second_try_waits_for_the_turn…`, which is new | It now waits for a path that it first demanded at once. Its subject is untouched. |
| `sim::waits`, which is new | The counts are exact as before. They no longer cover an idle node's read before a change, and a busy node has three neighbours where it had six. |

## Leads

- Most logged waits on 01d1594c were for the turn of renames. A rename that waits for it can keep its node's other calls in that directory waiting too, for 7 s in one run.
- Two keepers of 0.2.0 can still cause find 1 between them during an upgrade.
- Not tried: a network with delay (this kernel has no `netem`), a real LIO, full volumes, writable mappings, a working directory that is removed elsewhere, and more than ten nodes.

## The last fixes, up to 8e8ac653

A second tester (a model) read the changes since 01d1594c, and had seven minutes with their release build. There was no new find.

| Trial | Outcome |
|---|---|
| Four nodes, with and without a trash, at 2 and 10 ms. A node is killed right after its creates, links, renames or unlinks in busy directories, and then its successor, with files open. Other nodes change the same files meanwhile. | Held, in 112 rounds with 224 kills and 746 changes. Names, links and bytes fitted a model, also after a last kill of all nodes. No job was killed, and `fsck --data` was clean. The checker noticed both planted losses. |
| The checker above: six nodes with all faults, and ten with a trash and up to three faults at once | Held, in 237,000 looks, 44,000 changes and 78 faults. One `O_PATH` file said `ESTALE` after an outage, which is known. |
| Find 1, by both of its scripts | Not seen. |
| Find 4 | **Still shows**, in 3 of 3 runs, and not without a trash. By reading, the filing in `trash/filing.rs` takes the note off the inode, and that still counts as an unconfirmed change. |
| The fetch of the deadlist | Only read. It takes no lock unless the catalogue names a deadlist for the node. |

- **`fs::rounds` is stricter** in its limit (2 s for 3 s) and its delays (three for one). It now always holds up a plain member, so a gatherer that is held up is not covered.
- **`fs::cold_lookups` is a little looser.** It asserts the same numbers, but counts the lookups that ask for a lock. One that only waits for the disk, or for an earlier request, is no longer counted. Its first line says "rounds for" where it means "waits for".
- Not tried: snapshots, and the early calls, which take more than 96 members. Detours and strain met only the random faults. Two runs were stopped before their verdicts: one beside 0.2.0, and one that waited for the space to come back.
