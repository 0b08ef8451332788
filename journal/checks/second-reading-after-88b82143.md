# A second reading of the changes after `88b82143`

A second reader (a model), who had written none of them, read each change of the product and its tests up to `44f2f2c2`. It looked for an order of events that loses confirmed data, gives a stale answer or deadlocks.
**It found none.** That is by reading: only what is said below was run. No real array, and no node of `e0fb3075`, took part.

## The product

| Change | The suspicion | Why it holds |
|---|---|---|
| `b96b3806`, the early read | The read overtakes its write, or sees an attempt that is then lost. | Only a read that shows all the bytes counts, beside a write that was confirmed at its first attempt. All else takes the late read. A disk that needs flushes gets no early one. |
| The same, the kept blocks | The cache misses the bytes of an early write, or is open while it is old. | It is updated from the very pieces that go to the disk. Whoever takes those away has the exclusive lock, which also closes the cache. |
| `1532d4f2` | An old answer passes for a fresh one. | A command counts from when it was sent, and the lease is still checked. |
| `c1599a05` | A reader's grant now says "not pinned" to code that means pins. | Both releases ask that only under an exclusive grant. A no counts only while the dead node is retained, and no message overtakes a view. |
| `19846545` | Two releases choose different keepers. | Nobody is retained without `retained-locks`, which `e0fb3075` does not know. |
| `28a03aba` | A gatherer that is fenced hears "gone" from all, and reports that nothing is held. | A call on a stopped node never ends. A silent node is named in the report, and the asker judges it by its own view. An older gatherer is passed over. |
| `2c31a701` | `e0fb3075` misreads the longer value of a lock. | It stops at the empty gap, without a panic. Branches are only guesses. |
| `1644de5c` | A block is too small or too loosely aligned for its next use. | Every path, `alloc_zeroed` and `realloc` too, asks with its class's layout. The spares have no destructor. |
| `f358fb1b` | `e0fb3075` or its `fsck` takes the mark for a dead tool's key. | It is set only with `retained-locks`, and they refuse such a volume. |
| `f3186900` | A volume of one LUN is refused at another URL. | Without a table of LUNs the new checks are never reached. |
| `9bd70276` | A change slips in before the reader's node is retained, and the successor spares a job that saw old pages. | It waits for a void reader until that has expired, and the same view retains it. |
| The same | A successor waits for itself, or a program hears `EAGAIN`. | The retention ends before any call is served. The only caller that can be refused waits, and tries again. |
| `d7af597d`, `ae82fc7c` | A write is hidden from the risks though it was seen. A kept lock is stale, or never ends. | The write has the exclusive lock throughout. A kept lock is checked against the lease, and a timer drops it. |
| `a2030f25`, `9515ff3f`, `44f2f2c2` | A hand-over that is called off stays paused, or note 14 had another meaning. | Each way out resumes. `e0fb3075` has no such note. |

It found nothing in `347f2fb7`, `8d9d430d`, `bfacaaa1` and `5b00b3b7` either.

## What they cost

- If the sectors held the same bytes before, an early read that overtakes vouches for a write that it has not seen. That matters only if the array then garbles that very write and confirms it.
- A machine that has lost its power now also holds up changes of the *quiet* files that it had open to read, for 3 s. F10 says 0.7 s, and [was not kept for writes before](../bugs/a-write-waits-for-a-silent-reader.md).
- A volume of several LUNs that is mounted through a portal which its table lacks is refused while the table's portal is down and no node is at work. That would include the successor of an only node.

## The tests

None is less strict.

- **`a_lookup_that_was_reading_a_directory_…`** had seemed to find a name that was removed during the lookup. A trace of the old test shows that the lookup read no block, and returned after 0.4 ms.
  The trap was sprung by some other read 6.8 s later, and only then was the name removed. So the answer was right, and the test had stopped testing. The new one pauses in a leaf, and fails once `expect_not_void` is taken out.
- The tests of a drain and of a publish's messages assert what they did. Only their set-ups have changed.
- The test of `--mixed-luns` has lost its refusal of any other URL, along with that rule. A new one expects the refusal for a real copy, and that nothing is written.
- `85bd8cbd` and `fba1d3af` take chance out of set-ups, and one adds an assertion. `check.py` waits longer only to name the cause, and still counts A4 as broken.

Seventeen new or changed tests of the whole system ran 12 times on three busy cores, and ten ran 15 times. **One run of 354 failed:** `the_writers_of_a_followed_log_…` gave up "waiting for its call".
Other clusters on that machine had taken all of root's 128 groups of fanotify, so its nodes had no read gate, and had logged that. Each node takes one group, so tests that run over 128 nodes at once would fail likewise.

## From `44f2f2c2` to `d36de634`

Another reader (a model), who had written none of these either, read them in the same way. **All can stay as they are.** No time was measured.

### A successor that misses the last commit (`df97a978`)

It ends the mount, and so every job of the machine. No order of events on a correct disk was found that does so falsely.

| What happens first | Why the mount goes on |
|---|---|
| A checkpoint, a clean leave or a reload. | The tail is past the commit, or the head is closed and names no end for that journal. |
| A replay, even one that is cut short or repeated. | Commits are confirmed in order, so it ends past the noted one. To find room it unmaps only what lies past that end. |
| The ring is trimmed, wraps, or gets another tenant, even during the search. | The head changes before each of these, and is read again before a missing commit counts. |
| `fsck` discards the journal, `e0fb3075` writes the head, or 29 later tenants die. | The head then says nothing of that nonce. |
| The successor gets another slot, or successors die in a row. | The note names its own slot, and an older note stays true. |
| A kill between the stores. | In one journal only the position changes. Between two, the nonce is zero meanwhile. |
| `e0fb3075` has served in between. | It never writes those words of the tables. |
| A read fails or is garbled. | An error or an unreadable sector proves nothing, and a commit that fails its seal is read until two readings agree. |
| The commit went to a spare, or the volume has grown or has several LUNs. | The table names a spare before the write is confirmed. No journal moves, and all LUNs are reached first. |

On a faulty disk it can end a mount that would have gone on:

- The last commit is silently damaged, or [a fenced node's write lands](../bugs/write-on-the-wire-outlives-the-fence.md) after the replay and is confirmed. A confirmed commit is then really lost.
- The head's own sector goes bad as a replay closes it, still reads as it was, and the ring is unmapped, all during the search. The table of bad sectors is read only once.

A takeover has four more reads in a row, with 1.1 MiB. Most of that looks past the end of the journal, which is needless once the commit has been found.
If the head or the sector after the last commit cannot be read, the successor joins about 10 s later.

### The others

| Change | The suspicion | Why it holds |
|---|---|---|
| `6bba07ce` | A reply that has waited for the look stores an old mode, and so grants a right. | The node stores only what it last told. A newer mode that was stored meanwhile makes the kernel discard that reply, which has no timeout either. |
| The same | The look waits for the check that waits for it. | It holds no lock, and ends after 1 s. |
| `a4c16d76` | A claim ends twice, or never. | One flag covers the release and the drop, and a program's descriptor has no other right. |
| `166992fa` | The answer waits for a fill that needs the asker's lock. | It waits only for fills whose senders have ended, which are abandoned without a lock, and for 5 s at most. |
| `8f9c24ed` | The steps of `scripts/test` wait for each other. | None of those that now go first needs a later one. A whole run takes longer. |

### Their tests

- `nor_one_that_has_the_last_heartbeat_…` has gained two assertions. `d36de634` only keeps a mount for longer.
- The model kernel of `cache/size/tests` no longer panics at a look at the mode, and counts it. It still does at a `stat` that the scene has not planned. No test had counted its gates as grants.
- `a_program_can_be_written_though_its_read_ahead_…` delays the ninth fill and later ones. A kernel that reads ahead otherwise could pass it without leaving one behind. The two tests with a kill wait until one is abandoned.
- The example's first cut still needs a renderer that is at work when it looks, but now has eight fresh frames for that.

The five tests of `ETXTBSY` and the two of a snapshot passed ten rounds on three cores, beside six busy loops. The reader's own time limit cut the eleventh short. The example with cuts and the two tests of a detached mount passed six rounds.
