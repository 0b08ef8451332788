# Reading for bugs, once the campaigns had stopped finding them

**Problem.** `9c4f4f9` passed a million simulated seeds and an hour of faults on 64 nodes. The question was whether to call it checked, or where to look next.

| what was done on that code | cost | bugs in the product |
|---|---|--:|
| A million new seeds | about 15 core-hours | 0 |
| An hour of faults with a new seed, 154 million calls | about 27 core-hours | 0 |
| The ordinary tests, on a machine starved by that hour | nothing more | 1 |
| Listing the promises again, and adding a fault for one that had no check | a few short runs | 1 |
| Reading each crate, by someone who had not written it, for a concrete way to break a promise | no machine time | 26 |

These 28 are counted as entries of [bugs](../bugs/README.md), from the false `ENOENT` of `RENAME_NOREPLACE` to the heartbeat sector that could not be written; a few
entries hold two bugs of one kind. (One more entry in that stretch, on the simulation's search, is no bug in the product.) Nearly every one was made to fail in
a test before it was mended. A further reading, of the mends themselves, found one more bug, in `fsck`'s salvage, and a stall that one mend had put on a hot path.

**Why the campaigns missed them.** A campaign varies what its author thought of varying. Almost all of these lay outside that:

- **Faults that last.** The simulated disk's errors pass. A sector that stays bad cost a whole journal, in two ways, and let an `fsync` confirm lost writes.
- **The operator.** No campaign runs `mkfs` on the wrong disk, clears a reservation, or looks at the mount point between two mounts.
- **Other users.** Clients race for names and not for rights. The sticky bit and an owner's checks were only the kernel's, made against an older lookup.
- **Limits.** Nothing held thousands of deleted files open, or nested 50,000 directories.
- **Who hears of an error.** The checks ask whether a loss is reported, through one descriptor. A child's `close` could take the report.

**What made a reading pay.** The reader was given the last few bugs and asked for others like them, was told what the campaigns already cover, and had to
give a scenario with file and line. "List every path from an uncommitted change to a caller" found two bugs that no seed had hit, after seeds had found two of that kind.

**Wrong guess.** We had taken the falling rate of failing seeds for a measure of the bugs that were left. It measures only those that a seed can reach.

**What follows.** The next hour of faults, on the mended code, failed by one call, for a cause that no reading had found: neither method replaces the other.
No reading came back empty, so another is likely to find more. These parts have had no such reading: most of `fuse/src/cache`, the stand-in
disk's command loop, and the monitor's display. The simulation should get clients of several users.

## Reading before the code is written

Three protocols were next read as one page each, before any code, by someone who had not designed them. The kernel's boundary and the paths were read as code. The table has what could lose data, give a stale
answer or stop a node. A flaw found on paper was never run, so we know only that its author agreed with it.

| what was read | what was found |
|---|---|
| [Directory owners](../decisions/directory-owners.md), on paper | Three ways to free a file that still has a name: a rename overtook the resolving of an earlier link; a name was "known" from a lookup made before the file was locked; a look believed a removal that was not durable. A name cached under the access lock that no mover would recall. Three deadlocks. |
| [Void leases](../decisions/void-leases.md), on paper | The watermark was a release that could arrive ahead of its view, so a keeper could pass over a lock that was good again. A plain heartbeat, sent twice, could erase the mark. |
| [Paths](../decisions/multipath.md), on paper | A fencer's own earlier attempt is another fencer. Resets could cause resets. LIO checks a write by the initiator's name. |
| Paths, as code | No write after a fence. But a reset that aborts silently would leave an idle node without a heartbeat for 30 s. The stand-in disk always answered an aborted command, so no test could see it. |
| The kernel's boundary, as code | A file that was freed while its lock was lent went on to the next holder, alive, in the lock's value (`a_file_that_is_freed_while_its_lock_is_lent_does_not_reach_the_next_holder` fails without the mend). A growth was never announced if its writer died. An inode could be made again with too small a size. |
| Directory owners, as code | A listing could go on in a copy left from an earlier owner, and miss names that were made before it began. |
| Void leases, as code | Nothing. |
| Killed callers, as code | An abandoned `FLUSH` unlocked late, when the next process could have the same lock owner. An abandoned `SETLK` was granted after its process had closed the file. |

**Most of these lay where a new mechanism broke an old, unwritten assumption:** that nothing changes during a surrender, that every release is a message, that every request has a prepare before it. Asking "what used to be impossible here?"
found more than following the new code did.

**Wrong guess.** From the kernel's source we were sure that a stranger's refused lookup would unhash another user's working directory. On Linux 7.3 it does not. It has not been tried on an older kernel.
