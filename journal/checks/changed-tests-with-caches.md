# Changed tests, after the caches and the gates

Somebody who had written none of it read every changed or deleted line in the tests, checkers, models, benchmarks and promises since `2f872a54`.
Then the same reader tried to get a wrong answer out of the new short cuts. Changes that only follow a new signature are not listed.

## Loosened, and restored

| What | How it was looser | Now |
|---|---|---|
| The simulated kernel's `Purpose::Rename` | It came to give the node the endings of both paths, always. A node that may not read its callers' memory gets none, and until then every seed had run that way. | Every second mount gets none. With none on all mounts, 1,500 seeds of `--syscalls` passed, so the change had hidden nothing. |
| `the_units_command_...` | The unit now outlives a fence. With the old step went the only check of `RestartPreventExitStatus`. | It must not name 1, which other tests require of a fenced node and of a supervisor that gives up. |

## As strict, or changed with cause

| What | Verdict |
|---|---|
| The simulator drops an answer from a node that has just been killed (`client/call.rs`) | Right. `is_running` is false only after a kill or a loss of power, and not in a pause. A dead process answers nothing, and the call counts like any other that was under way. |
| Its required paths | "Answered from prefetched contents" at 5,000 seeds is gone with that code. "Answered from the node's cache" is required at 200, and so is still "prefetched for a walk". |
| Its end of a run, and its count of files | It also waits for the calls of dead nodes' kernels. One more file is allowed only with `--quotas`. |
| The write lease, from `open_bugs` to `silent_kernel` | Stricter. It was expected to fail once. Now it must pass ten times through new mounts and across four pauses, and the lease must still be there. |
| The program that is being written, from `open_bugs` to `sharing` | Stricter: the very error, on two nodes, by a mode and by an ACL. |
| `recovery::walking` | Its set-up is the same as before. A known race has become a test that must pass, on two sizes of cluster. |
| `every_walk_asks_for_every_directory...` | Reversed, since the design is. It still requires `ENOENT` after a move. The slow thread that it stood for is the planted bug `trust-comes-late`. |
| `renaming`: a `GETATTR` now shows that a walk has begun | As strict. The old wait also ended at the walk's first request, and not at its last name. |
| `moving`: a `chmod` first | It brings back the lookup that the test holds. |
| `costs`: a hundred stats | Stricter: no request at all, where it was four for each pair. |
| `killing`: one more name for the wait | It is only how Linux 6.18 shows that wait. |
| `moved.rs`: 768 slots for 1,024 | The same view. Such a plan has room for 1,024. |
| `Farm::settle` leaves out a member's traits | They are new. Nodes and standings are compared as before. |
| The kernel's model leaves a page alone that lies wholly past the end | So does `iomap_writeback_handle_eof`. |
| `keepers.pml` | With no detours it is the old model. |
| The judge of `tests/promises` | Each new excuse needs a takeover or a quota, which the old scenes do not have. |
| `verdict.rs`: an overloaded node gets 96 s | Only if its port answers. The old bound is still asserted for a silent one. |
| Four planted bugs left the simulator's list | All four are new, and each has a test aimed at it. |
| The scene `rejoin` adds its own upgrades only to a long list of faults | A short list can name `upgrade` itself. The usual run has gained fences by order. |
| The benchmarks | No old load's work or check has changed. |
| `.config/nextest.toml` | Unchanged. |

## To bear in mind

- F4 and P3 have an exception for `--rejoin`, which the systemd unit now uses. Such a node is replaced after 0.35 s, and that can bar jobs which a short pause used to spare.
- F19 first said "some tens of milliseconds", and lost that figure when a run missed it. R8 has not been shown by any run. Both are new, so no released promise is weaker.
- The stand-in disk has become faster, and `up` and `measure` start their own program's disk. So a part of any gain in large writes is the disk's ([how much](../decisions/threads-for-bytes.md)).
- With `--rejoin`, `measure` leaves out the supervisors' processor time, and replaces a mount that has barred the benchmark.

## Attempts to get a wrong answer

Three nodes on real mounts, on a busy machine. The programs were made for the occasion, and are not kept.

| What | How | Result |
|---|---|---|
| Reads by responders | Four threads read through old descriptors. Their own node and two others wrote, punched, truncated, copied and stored. Each read had to show a state between the last change that had returned and the last that had begun. The readers' node was paused, and with `--rejoin` also killed and upgraded. | 4.7 million reads, 13,500 changes, none wrong. Where they were counted, responders answered about 70%, and one run had 8 void leases. |
| Absences | The kernel knew a name to be absent. Another node made it in one of five ways, and it had to be found at once. The same faults came in between, and in other runs the directory was the looker's own or had been contended. | 1,130 names, all found. |
| `copy_file_range` | Into quotas of 1, 5 and 20 MiB, and into files with set-ID bits, with and without `--rejoin`. | The count, the size and another node's bytes agree, and then comes `EDQUOT`. The bits go as for `write`. |
| A barred job | It had copied, and its node was killed. It then read through a descriptor that it shared with good jobs. | It was barred. All 8,449 reads and copies failed, and so did its `close`. |
| `framing.rs` | Read only. | A body is taken only with its digest, which covers the padding. |

**A barred job's `stat` can be answered by the kernel,** from what a good job has asked: 38 of 8,449 for a file, and 8,041 for an absent name. The answers are true,
but the manual said that every call fails. It now says this.

**Found by reading, and left.** If a machine's clock has stood still, a void lease is cut short, and the next may begin before the old one would have ended.
A `CachedReader` goes by the old end, so it works again until the recall of its file begins. Such a node has answered from its caches all along, before it saw the mark.

These attempts killed no caller. So they missed the absence that outlived a killed rename, which an old test then found ("Close the gate of a killed rename's new directory too").

## A seed that fails

Of 2,000 plain seeds and 2,000 with `--syscalls`, one failed, and is not mended. It is `--syscalls` 745, at "Answer no change whose commit has failed".
A rename of a directory said `ENOENT`, though another node had only replaced its source, so the name was never absent. It changed nothing.
The error is the answer to the kernel's `GETATTR` of the replaced directory. It seems to come from `pass_through_removed`, which spares a source only if its lookup gave a shared inode.
That rule is the same in `2f872a54`. This call did have a private inode, and that has [since been mended](../bugs/calls-went-by-a-removed-directorys-dentry.md#a-false-enoent-for-a-private-inode).

## Why writes of 4 KiB look slower

**On a developer's machine it was mostly the builds.** The old program had been linked with LTO and the new one had not. This is the node's time in its own
code for each unit of time in the kernel, by `perf`, during `dd bs=4k`:

| | Runs |
|---|---|
| `2f872a54` with LTO | 0.29, 0.25, 0.24 |
| `2f872a54` without | 0.37, 0.46 |
| With the caches, without | 0.47, 0.50, 0.40 |

Built alike and warm, they made 178 and 183 MiB/s against 191 and 210, with 3.5 to 3.7 ms of the main thread for each MiB in both. The requests are the same,
one `WRITE` for each call. The new profile is flat: `memmove` has 3%, and no function of the node's has over 1.1%.

**That does not explain the idle machine,** where the builds were alike. One difference is measured: a stream's buffer may now reach 32 MiB, so the node touches
36 to 54 MiB of fresh memory where it touched 6. The figure is the first of the writes, it covers only about 70 MiB, and fresh memory seems to be dear on that machine.
This is a guess. To test it, take that figure three times on one mount: only the first should be slow.
