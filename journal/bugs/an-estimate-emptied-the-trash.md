# An estimate emptied the trash

**Found by** a tester (a model), twice. On a volume that was 9% full, the whole trash was deleted when the first member restarted while another node took 180 ms to answer.
It was also deleted when one ledger page was corrupt, or unreadable for 3 s. Reading the code for the same mistake gave a third way: while the groups' headers or bitmaps could not be read, a write was refused, and the trash gave way to it.

**Cause.** The use is a sum of signed totals, one for each slot. A node that only deletes has a total of minus many volumes. The sum that `df` shows kept a figure however old it was, left out a slot that had none, and waited 100 ms.
The trash went by that sum. And a refusal for space passes over damaged groups, so it does not show that the volume is full.

**Fix.** `count_usage` asks every member with no timeout, and reads every other ledger. It gives `Figure::Exact` only if all of that worked, in one view with no silent member. It counts twice and takes each slot's smaller total,
since space that one node frees and another takes could otherwise count twice. The estimate now only says whether to count.
A refused call has the trash give way only if the groups cannot hold 1% besides its want, or an exact count agrees. A header that tells nothing counts as an empty group.

`df` is better too. A figure that is 2 s old yields to the disk's, and the totals of bad ledgers are inferred once from the groups' headers.

**Cost.** Above 99% full, each batch costs two questions to every member. With a bad ledger the trash gives way only to refused calls. With over 1% of the volume free in damaged groups, a call gets `ENOSPC` although the trash has something.

**Left as it was.** The pool of a ledger that stays unreadable counts as used, as the manual says. If the volume is otherwise full, the trash gives way for it.

**Tests.** `a_node_that_is_slow_to_answer_costs_no_trash`, `a_ledger_that_is_corrupt_or_unreadable_costs_no_trash` and `free_space_that_cannot_be_read_costs_no_trash`.
