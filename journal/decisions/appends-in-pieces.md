# An append that comes in several requests waits, or ends short

## The problem

`fuse_direct_io` cuts a write after 256 pages, and a segment of a `writev` counts as one. [Other nodes' appends landed between the pieces](../bugs/scattered-write-is-torn.md).
The first fix read the rest of the call from the caller's memory, wrote it with the first request, and only answered the later ones. That
[wrote bytes twice](../bugs/a-changed-append-by-flag-is-written-twice.md) and [dropped synced ones](../bugs/an-append-after-a-short-one-is-dropped.md),
since nothing tells a later piece from a new call for certain. Each patch of the guess moved the damage elsewhere.

The rule that followed: **every request writes its own bytes, or fails.** It left killed appends half done, and now holds only where the node cannot [write ahead](#writing-ahead-again).

## The options

| Option | Outcome |
|---|---|
| Write ahead from the caller's memory | The two bugs above. |
| Keep the lock for up to 3 s, then go on | Built as a trial. After a longer gap it tears the record and reports it whole. |
| Keep the lock without limit | Not built. The next piece can wait for a page for ever, even for one of a file that waits for this lock. |
| Reserve the whole length with the first piece | Not built. Readers would see zeros that nobody wrote, and a crash or a bad address would leave them for good. |
| Gather the pieces in the node, and write at the last | Not built. A call that ends early has then been told of bytes that are not in the file, so the lock must be kept all the same. |
| **Keep the lock for up to 3 s, and write a later piece only directly behind the one before** | Chosen. Otherwise the piece fails, and the kernel returns the count of the earlier ones. |
| **Have the kernel cut nothing** | Chosen too, from Linux 6.13: `fs.fuse.max_pages_limit=2304`, which is 256 pages and two for each of 1,024 segments. |

A reader that takes the lock in the gap shortens nothing, since the file still ends in the same place. A new call that is taken for a later piece
is written where it would have gone anyway, or gets `EINTR` with nothing written.

The trial also missed that two hard links on one node have two inodes, which the kernel does not keep apart. A write through another inode now waits as a recall does.

## The test that had to change

`an_append_of_many_segments_is_not_torn_by_another_nodes` holds the second of three requests until another node's append has been closed. It demanded all 600 bytes before that append.
By then the kernel has sent 512, so only the caller's memory or made-up bytes can meet that. The scene is as it was, and for a while the test demanded a count of 256 and exactly those bytes.
`appends_of_many_segments_that_race_are_each_written_whole` demands full counts where nothing is held.

## What it costs

Two nodes each appended 600 segments of 10 bytes in a loop. A debug build on four cores of a busy machine, in two runs:

| | Appends a second on each node | Short calls |
|---|--:|--:|
| Writing ahead | 157, 84 | 0 |
| Keeping the lock | 41, 48 | 0 of 4,000 |

A crash between two pieces can now leave the first without the rest.
At first a node that *left* did so too, in 2 of 2 tries, since it refused every write from the signal on. It now takes the remaining pieces, and waits for them as a recall does. So can a kill of the caller, and that is not rare: of 40 jobs that were killed while they appended
300 segments in a loop, 24 left the first 256 in the file. With writing ahead, none of 40 did. The scene `cut-appends` of `tests/promises` shows it.

## Taking a killed append back

The kernel withdraws the request of a killed caller unless the node has read it, so no answer can fetch the rest.

| Option | Outcome |
|---|---|
| Finish it from a copy of the caller's memory | Not built. A look would supply bytes again. |
| Gather the pieces, and write at the last | Not built, as above. A full volume would also fail a call whose first pieces had been counted. |
| Take back only a piece whose request was interrupted | Not built. It needs no look, but misses every kill between two requests. |
| Cut the file back, if nobody can know of the pieces | Built, in *Take back the first pieces of an append whose caller was killed*, and taken out again. |
| **Leave them,** as ext4 does | Chosen. |

The cut came before the next write, close, sync or recall. It took a caller that has died within 3 s of its last piece, and whose whole buffer was private and readable, so that nothing else could end its call.
The lock had to have stayed, and no reply could have given the file's bytes or size.

In its test, 40 kills left no part. The first version took only anonymous memory for safe, and left a part in 6 runs of 7, in the first round:
Python keeps short strings in its program's data, which is a mapping of a file. So the second version took any private mapping.

**That lost data.** A private mapping can end before the buffer does, and the call then returns a short count by itself. A job was told of 5,120 bytes, was killed, and the file had none of them
(`what_a_short_append_has_counted_stays_though_its_caller_is_then_killed`). To go back to anonymous memory would not do: another thread can unmap that after the look, and to see a caller dead never says whether it died in the call or after it.

By reading, the cut could also remove what a reader had seen. A `read` takes no turn with changes, so one that came while the cut waited for its transaction got the pieces. `SEEK_HOLE` told their end unnoticed.
Every new way to read had to report itself, and two were added within the hour. The rule that this broke is that a look at a caller may decide how long the node waits, and never what a file holds.

## Writing ahead again

Half a record after 24 kills of 40 was worse than the two bugs, which need a buffer that changes or vanishes during its own call. So the first piece again writes the whole call, now also at an offset. Each old failure has an answer:

| What went wrong | Now |
|---|---|
| A buffer vanished, and the call ended short | Only private memory that is all readable is written ahead. Other buffers go piece by piece. |
| A piece whose bytes had changed was written twice | It is only answered, if its thread is still in that call. |
| A later piece was taken for the first, after a look had timed out | A descriptor remembers that it may be in a call, and then nothing is written ahead. An inherited one starts so. |
| A successor would write the other pieces again (by reading) | An upgrade waits for them. After a crash the job is barred. |

To gather the pieces was not built: after a crash, a call with `O_SYNC` would count bytes that are nowhere.

Left: if a program unmaps its buffer during the call, the file has more of that buffer than the call has counted. So it may after a crash of the node. An inherited descriptor's first call goes piece by piece.

At first only a shorter last piece ended that doubt. Calls of 1,024 equal segments have none, and kills after a takeover tore 10 logs of 12. Now the thread's count of finished writes (`syscw`) tells one call from the next.

`an_append_of_many_segments_is_not_torn_by_another_nodes` demands all 600 bytes again. `a_killed_caller_leaves_no_half_…` and `a_killed_node_leaves_no_half_…` are beside it. Nothing tests the bar after a crash.

Without the kernel's setting, each write of 256 bytes or more now reads a file of `/proc`. A `writev` takes a look from another thread. Neither was measured.

## The kernel's setting

The node reads the limit when it mounts, and asks for as many pages as it allows. With 2,304 it no longer looks at the caller of each append of 256 bytes or more.
More pages would also allow reads of 9 MiB, so the mount has `max_read`. That shows in `/proc/mounts`, and `mount -o remount` passed it back to a helper that refused it, until a test said so.

The setting exists only once the module is loaded, so the packages load that at boot. **No node has run under a raised limit:** the only kernel at hand that has the setting is shared.
A toy server did, under emulation, and a unit test applies the rule of `fuse_get_user_pages` to the packages' value and the worst buffer.
