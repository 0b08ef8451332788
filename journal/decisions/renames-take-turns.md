# Renames that other kernels must follow take turns

**Problem.** `getcwd` and `/proc` send no request, so an old path is right only until the rename has returned. A rename gave up on a node that was five seconds late, whose old parent one call kept locked,
or that was renaming a directory itself. That node then hid the dentries, which left [an old path below](../bugs/getcwd-below-a-moved-directory-shows-the-old-path.md), and
[another or `ENOENT` where renames crossed](../bugs/getcwd-on-a-paused-node-shows-the-old-path.md).

Most renames have since been [freed from the turn](renames-go-by-pledges.md), and losers go without it. The rest of this page holds for the others.

## The rule

**A rename returns when every node that is not silent has moved its dentry.** No time limits that. A killed caller is let go, as before.

The rename keeps its own kernel's locks meanwhile, and the others need theirs. So two such renames could wait for each other, and nothing else can: every other call that keeps a directory locked waits only for
cluster locks, of which the mover has none by then, or gives up by itself. One cluster lock, the *turn*, therefore orders them before either changes anything (`fuse/src/calls/dentries/turns.rs`).

- **Whoever waits for the turn and may be in the way is sent back** with `ESTALE`, so that his kernel lets go of his locks.
- **His second try waits at its first check,** which comes before any lock. The directories on his way get no timeouts for 2 s, so that there is one. The turn is then reserved for his thread.
  So it is for any rename that has lost a race and is sent back for that, since it may find a directory next, and has no third try.
- **A second try can fail in the kernel,** as when the winner has taken its source. So the reservation ends 10 ms after a lookup whose answer fails the rename. Otherwise it ends when the thread has been quiet for a second.
  If calls that may have a lock are under way then, it lasts until a second after those. A wrong guess costs time, or an `ESTALE`. At first the node looked at the thread's state in `/proc`, which [term 5](what-counts-as-outside.md) forbids.
- **Nobody waits for the turn or keeps it for a killed caller, or on a node that leaves.** At a hand-over, second tries wait for the successor. [Why](../bugs/the-turn-of-renames-jammed.md).
- **A directory that no other node has asked for takes no turn,** nor does a file that no other node has open. Whether that still holds is checked under the rename's locks, also by a directory's owner (`Caller::has_turn`).
- **A rename that has been made without the turn** waits for it after 0.2 s. If it is then in the way for 5 s it says `EIO`, which POSIX allows of a rename that has been made. That takes a successor that finishes one, or an owner of 0.2.0.

**A node is listed before its kernel gets a directory.** It used to register afterwards and then look for itself, and a rename could return in between. Now a lookup that lacks the lock of either the directory or its
parent takes the directory's `Presence` lock, and finds the name again. That costs a lock and a question, once for each such inode.

## Five corners

A second reader (a model) found these still open.

| Corner | Rule | Price |
|---|---|---|
| A mount that is being reloaded has no node to tell, for a directory or for a program | The rename waits for every trust to end, and is told again if the members have changed (`fs/src/names/upgrades.rs`). A successor is told of every move until it is listed in all its directories. | A warning to every member at each reload, and a wait for any reload, even of a node that lacks the directory. |
| A lock went after 0.5 s, though its node was not yet listed | It waits, unless the node is void. | A slow keeper holds up that lock. |
| A creator had not yet read the request for its directory, and so told nobody | A node that gives a directory without its attributes first tells the creator. | Such a lookup waits for a slow creator, until that is suspected. |
| A job below a second inode had the old path after its own node's rename | The dentries below are dropped before the reply. | `getcwd` fails there for a moment. |
| `/proc/PID/fd` of a file that does not run | Every open file's rename is repeated. Pins on the file's lock say which, under the rename's locks. | Such a rename takes the turn. A pin that has lately gone, or that of a forwarded call's own node, costs a question to a keeper. |

At first each rename asked the keepers twice who is in an upgrade. That made 28 messages of 16. Now it asks only after a warning, or when a member has gone.

Not built: trustees that hold the turn during a reload. A mover that queues between the two trustees would wait for the first, and the reload for the second.

A rename does not wait once a trust has expired, after 30 s: that mount is silent.

## The last two corners

**A node that is reloaded while it is alone has no trustee,** so one that mounted in that gap waited for nobody. It could rename unseen, and its mere coming cost the successor all advisory locks.

Now the view stands in for a trustee (`cluster/src/membership/succession.rs`). The old node writes a mark where `fsck` has its key, in a compare-and-write that also finds it the only member. Only a successor of the same name joins past it,
and takes it away once it hears of every rename. Others wait for up to 10 s, after which the mount is silent. The locks still rest on the count of admissions, so that time proves nothing.

| Option | Why not |
|---|---|
| To list the old node as retained, and have renames wait for that | A node that joins between the look at the view and the leave finds neither a pin nor that entry. |
| A second registration as the mark | It needs another session, which LIO may not tell from the first, and a free place in the array's table. |
| The successor joins before the old node leaves | It would be a trustee by itself, but both would need the mount's ports and slot at once. |

It costs a lone node's reload two writes of the view. If the mount is ended in that gap, the next mount or `fsck` waits for 10 s. Release 0.2.0 would take the mark for a dead tool's and fence it, also as a successor, so it is set only with `retained-locks`.

**A lookup gave up after three directories.** If each had left the name before the node was listed in it, the fourth was given unlisted. And one that had moved during each of three tries was given and then followed. Both left an old path after a rename had returned.
Both counts have gone: the lookup goes on until it has a directory that has stayed. It remains listed in all that it has met, so a few that take turns cost one listing each. To fail it with `ESTALE` would have been a false error where time will do.
No lookup starved while two jobs on another node replaced or exchanged the directory for 6 s: the longest of 46,000 took 21 ms in a test build, and 22 ms before, in a release build.

The tests are `a_newcomer_waits_for_the_successor_…`, `a_newcomer_joins_after_the_successor_…` and `nor_if_one_directory_after_another_…`.

## Options

| Option | Result |
|---|---|
| Hide, and hold the lookups below (`194efe78`) | `mkdir` said `ESTALE` for `EEXIST`, and crossing renames still gave `ENOENT` or an old path. |
| Order only the renames whose nodes have each other's directories | Not built. It is a lock of its own making, with its own recovery. |
| The turn for every directory | Not built. Nodes that publish new directories would wait for each other, and for a dead one. |
| The turn, judged by what the kernel has seen | Of 2,000 seeds with system calls, 3 failed with that `EIO`, 1 with `ESTALE` and 1 with a false `ENOENT`. |
| The same, checked under the locks | Chosen. None of 2,500 seeds failed, nor any of 800 with killed callers. |

## Wrong guesses

- That only a `RENAME` or a check sends a rename back. A lookup does too (`refusals.rs`), and its second try came without the turn.
- That a rename of files which is sent back will find files again. It found a directory in 1 of 2,500 seeds.
- That a thread which counts as retrying is in a second try, and so had better wait for 5 s. The loser of a claim ends without a request, so each of his next renames stood in the way for that long.
- That an `ESTALE` reaches the kernel as it is. In a second try, one about a held directory was turned into `ENOENT`.
- That a look at its thread tells when a second try is over. With `--rejoin` and no fault, a tester (a model) got `ESTALE` from 75 of 323 runs of `mv` on directories, and from none once that look had gone.
  The likely cause, which was not traced: an answer was counted before its reply was sent, which `--rejoin` can put off, so the thread seemed to have done with it. `jobs_that_move_their_own_directories_…` guards that.
- That a rename moves what its kernel has looked up. It moves what has the name by then.

## Cost

Such renames run one at a time in the whole cluster, each for as long as its commit and its slowest follower take. One slow call in the old parent, on any node that has the directory, holds up all of them.
So does a silent node that had the turn last, until it is recovered. While a rename between two directories waits, so do the others on its node. Renames of files that no other node has open cost what they did, unless they lose a race and are sent back.

Three nodes had every directory open, and jobs moved one each for 5 s. After each rename its path was read on all three. Two runs of each development build, in turn, on four busy cores:

| Jobs | Before: renames | old paths | no path | longest | Now: renames | old or no path | longest |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 228, 224 | 0 | 0 | 0.05 s | 254, 215 | 0 | 0.07 s |
| 1 on each node | 276, 261 | 2, 3 | 356, 329 | 0.20 s | 280, 239 | 0 | 0.14 s |
| 6 on each node | 185, 171 | 0 | 297, 277 | 1.25 s | 214, 195 | 0 | 0.70 s |

No rename failed. More nodes were not measured.

**A rename of an open file that another node truncates just then took seconds,** and kept the turn for that long. The repeats wait for the file's lock in the kernel, which the truncate and the lowering of sizes take too.
With three nodes that had the file open for writing, and one truncating without pause, the turn changed hands about every 5 s. To lower the mover's size without waiting for its rename's lock did not help, and was taken out.

There were two waits in a row. The cut first warns the mover's node, which took the rename for a writer and waited 5 s for it to leave. The lowering then waited one more. Both now go ahead at once while the node has a rename of that inode that needs the turn.
They go on as they do after their limits, so no answer rests on the rename's having the lock. The node's own seek is next in line for it. `a_cut_does_not_wait_for_a_rename_as_for_a_writer` took 6.9 s before, and takes 0.4 s.

Beside nodes of 0.2.0 the old limits hold: they take no turn, and answer early.

## Tests

In `tests/coherence/moving.rs`, those that begin `a_rename_waits_for_`, `of_two_moves_that_cross_`, `a_move_takes_the_turn_`, `a_move_that_has_`, `a_second_try_keeps_`, `a_creator_tells_`, `a_job_below_a_second_inode_` and `nor_does_he_get_an_old_path_`, and `tests/rejoining/paths.rs`.

Some thirty tests hold a call on one node while another moves a directory, which now waits for that call. They set `fs.move.waiting skip` on the mover, which then goes on as if the others were silent. Their steps and checks are as they were.

## Losers kept the turn

Four nodes that claim each of 600 names by `rename` had taken 11 s, and ran out of their 180 s once reservations ended by timers. A loser's second try fails in the kernel, so it kept the turn until it had been quiet, for up to a second.

| Rule for a second try whose old name has gone | Outcome |
|---|---|
| No reservation | 53 s. But where a directory's name comes back, 21 of about 400 renames said `ESTALE`. |
| None for a file | No `ESTALE`. Half of the directories still took 2 s each. Why their quiet time was the long one was not traced. |
| **None for a file, and 0.1 s of quiet for a directory** | A claimed directory takes 0.04 or 0.22 s. |

With four nodes, 600 claims of files that must not replace had gone from 1 s to 42 s, and now take 1 s again.
One who loses his file only while he waits [has since got the 0.1 s too](../bugs/the-turn-of-renames-jammed.md#two-more-that-the-simulator-met).
