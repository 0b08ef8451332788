# Giving space back to a thin disk

**Problem.** A volume with 1.6 GB in use held 12 GB of a thin disk. Freed blocks stayed mapped, and every journal maps its whole ring in time. The danger in the cure is an UNMAP that lands late, on a block
that has been reused.

**Safety** needed no new protocol, once UNMAP is seen as a write: it is sent under whatever would allow a write there (a claim on the pool, a group's lock, a ledger's lock, room in the ring), and a fence drains it like any other.
With the claim or the group's lock taken out, `an_unmap_that_lands_late_hits_nothing_that_was_reused` fails.

**When to send it, and what a crash must not forget.** These were weighed on paper; only the last was built.

- *As blocks leave quarantine.* The simplest. But a pool reuses most blocks within a second, so the disk would unmap and map them again, with calls waiting for the space. A crash forgets the rest.
- *Before blocks go back to their group,* so that a group's free space is always unmapped. No new state, but a pool must be able to shed at once when the ledger is crowded or the volume is full, and then the rule breaks.
- *A sweep of the whole volume now and then,* like `fstrim`. No state at all, but at any bearable rate 200 TB takes days.
- *A mark for each bitmap, in the group's header.* It is set by the transaction that returns blocks, which writes that header anyway. The mark is a counter, so a sweep that lets go of the group every eight commands can tell that
  more came back behind it. Pools need no mark: after a crash a pool is small, and is unmapped whole.

The price of the marks is that a sweep unmaps all of a bitmap's free runs, mapped or not. A test that allowed 4 MiB a second took a minute over 23 MB, and we first took that for a stuck sweep.

**Journals.** Unmapping behind the tail at every checkpoint would make each commit map new space, so only an idle journal is unmapped. For a slot without an owner we first meant to note the fact in the journal's head. But a new owner writes the head
before it has any lock, and the note could have closed its journal. It is in the ledger, under that lock.

**One turn for the volume.** A rate for each node is either too slow for the one node that deletes a terabyte, or too fast when 64 are at it.

**Left as it is.** A command carries one range, so scattered crumbs go back at 1,000 a second at most. A disk that maps in large units keeps any unit with one block in use.

**Measured** once, with four real nodes: 6,000 files of 1 KiB to 6 MiB took 3,793 MiB of the stand-in disk. Other nodes then deleted 85% of them at random. After 30 s the disk held 553 MiB, with 544 in use.
