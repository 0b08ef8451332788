# Salvaging a journal that has lost a commit

**Problem.** `fsck --repair` threw away a journal with one bad bit in its head or its middle, and with it up to two seconds of confirmed work. If only the end was unreadable it kept the rest, and
compared each image with its home. That missed one case: the lost commit had released a file, another node had deleted it, and its inode's block now held data. The salvage wrote the old inode over that data.
Both were made to fail first, in `fsck/tests/damage/salvage.rs`.

**What follows the gap.** A delta is a list of byte ranges, so after a lost one it makes garbage with a valid seal.

- *Stop at the gap.* Loses all later work.
- *Use only chains that begin after the gap.* Loses later changes to every block that was dirty at the time, touched by the lost commit or not.
- *Compare versions.* A commit holds many transactions, so a gap in the versions means nothing.
- *A checksum of the block in each delta.* Exact, but it hashes 4 KiB for each record.
- *Each delta names the commit of the record before it.* Chosen: four bytes, from a number that the journal had in hand.

A chain that reaches past the last gap unbroken is exact, since whatever could have ended it can be read. The others are doubtful.

**Whether a doubtful image may be written** cannot be told from its home. A block that was never written home and one that now holds a user's data both look like nothing of ours. Only the other files
know, so the salvage walks the volume first. The walk must not believe a file whose inode at home is older than the journal's, since it may have freed the very block. It must also visit files that only the
journal leads to, and believe the mappings in the journals themselves, for when two are damaged.

**Wrong guess.** We expected a file whose name was lost to turn up in `lost+found` by itself. The search covers leaked blocks, and the dead node's ledger, whose chain nearly every commit touches, still listed
the inode's block as free. So a salvage across a gap empties that ledger.

**The head** has a copy. Finding the stamp by a scan of the ring was the other way, but the head's random number is what tells this incarnation's commits from older ones, and no commit says where the tail is.
The copy is written first. If it could be the older one, it could say "open" of a journal that was replayed long ago.

**What is still lost:** the damaged commit, and later changes to the blocks that it changed. In a busy directory those are names.
