# Deciding histories in which many calls failed at once

**The problem.** An hour on 64 nodes left 8 objects undecided, and twelve minutes left 2; each fails a run. The load lets three
changes race on one object, but a dead mount fails a call in microseconds and frees its turn. So a blackout leaves a hot object with many failed
changes, each of which may take effect until its node is recovered. The search carried every subset of those, and gave up at 200,000.

**Exact reductions,** each argued in `check/world.rs` or `check/frontier.rs`: a failed change is not tried as lost if its node gets no more answers; of equal
failed changes only the first to expire is tried; a world that has spent fewer dominates; unread stamps are blurred for words and names, as they were for appends.

**Those are not enough** for names: 128 failed renames, creates and removals can reach thousands of states by routes of which none dominates.

- *Depth first, with a memory of dead ends,* was set aside on paper. A change that was wrongly dropped shows only after a hundred more
  have expired, and all of their choices would be tried first.
- *Bounding a failed change by when its process was killed* would use what the rig believes, and not what clients saw. It was not needed.
- *Carrying the 100 worlds that need the fewest failed changes to have happened,* and going back for 2,000, 20,000 and 200,000 if they all end, was chosen.
  Any world that reaches the end is a proof. To prove that none can, a *generous* walk lets failed changes recur, so that it need not
  remember which are spent. What neither settles is still undecided, and still fails the run.

| History | Before | Now |
|---|---|---|
| 48 nodes, 17 blackouts, 34 partitions, 4.6 million calls | 2 undecided, 8.0 s of CPU | none, 2.9 s |
| 64 nodes, 26 blackouts, 14 partitions, 3.7 million calls | 3 undecided, 8.3 s | none, 2.2 s; never more than 100 worlds |
| Made up: one object, 55 blackouts with 128 failed changes each, of which up to 4 happened | not tried | gate 0.4 s, links 0.9 s; directories 7 to 14 s, going back for 2,000 worlds 3 to 7 times |

**One rule became stricter.** Other nodes had to fit a shadow only while it was the sole one, so any second shadow, even of a failed call, excused
a stale read. They must now fit every shadow whose node has not been struck, unless the answer rests on their own. The reductions need that: a shadow
must never help another node. Of 300,000 small random histories, 806 that the old search accepted are now rejected, and none the other way.

**Checked** against a search with no reductions on 2 million small histories, right and spoiled, also with as few as 1, 2 and 5 worlds
(`ALLMEND_HISTORIES=2000000 cargo test --release -p allmend-torture agrees_with`). That corrected two wrong guesses:

- *A generous walk may allow the change that is expiring just once.* It had put off an earlier use of that change, and so refuted a right history: one in 64,000.
- *Blurring appends changes no verdict.* A shadow that differs from its file only in unread stamps counts as no loss, so its node's next change may last. It was always so, and
  matters to one history in 320,000. The plain search now says the same.

**The simulation's two undecided seeds** had another cause: hundreds of answered writes, lost from an early point. Depth first, every order of the late ones is tried
before an early fate is doubted. After 20,000 dead ends the search now tries one *detour* from the likeliest choices at each place in turn. It is a guess, which
can only find an order by the same rules. The seeds pass in 0.5 and 4.3 s; with detours only after the million dead ends they took 13 and 35 s, and up to 20 GB.

**Two more** had a crowd of unanswered changes, which has millions of orders and fates. In seed 22857455 a paused node woke with eight, after two answered changes
that were lost; in 23000194 five nodes crashed together with nine, of which none had happened. So one more guess lets none, and then at most one, two and three unanswered
changes of a crash take effect. If that finds no order, the search goes on as before. The first try counted for each mount apart, which decided the first seed but does not thin the second's crowd.
On the code that they were found in, both seeds now pass in 0.3 s, with their traces unchanged.
Seed 23982556 needs that guess and a detour together: 300 writes were cut short while another node had two truncations unanswered. It gave up after 93 s, and passes in 1.4 s.

**Seed 24508399** stayed undecided after all that, and so was worked out by hand. A node wrote to a file twice, confirmed neither write, and was killed within 0.4 s.
Both were lost, as they may be. That showed 350 calls later, when a read found zeros; the rest of its 64 KiB is as the other writes left it. The guesses above find that order in 0.6 s, but were not
reached: first came the search by bursts, with its million dead ends, and that had taken 12 GB when it was stopped. Now every quick guess comes before any long search.
They are the same searches, and a history passes if any finds an order, so no verdict can change. On the code of `87dbf0f` the seed now passes in 2.5 s and 370 MB.
