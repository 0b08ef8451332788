# A first reading

Somebody who had never seen the code, and who took OCFS2's and XFS's words for granted, read the README and `docs/architecture.md` at `9c9eaf5`, and then followed
one `close`, one rename in a shared directory and one recovery through the source. The same reader then did the mending, so nobody has yet read the result afresh.

## What the reader made of it

**`close`** is XFS's delayed allocation with ordered data. FLUSH on a writable descriptor locks the file, chooses blocks out of the reservation, writes them with FUA, and only then
appends one transaction that maps them and moves the size. It returns when the group commit is acknowledged. (A new small file has since got [a shorter way](one-write-close.md).)

**The rename** locks both files on the requester, makes the replaced file's link durable as prepared, and sends the owner one conditional update with a deadline. The owner's commit decides.
If either dies, a look at the name tells what happened.

**The recovery** goes from suspicion to the fence, which is noted and recorded in the slot, then to the slot lock, and to the replay beside the wait for the lease. One write raises the generation
and frees the slot, and the locks move when the node leaves the view.

## Where the reader stumbled

| Stumble | Mend |
|---|---|
| `has_unwritten` meant buffered data, beside XFS's unwritten extents. It was misread. | `has_buffered` |
| Two functions called `confirm`: one synced, and one asked a question. | `make_durable`, `stands_for` |
| `flush`, `sync_own` and `sync_and_report`, with "failures" and "losses". | `sync_local`, and a table at the top of `data/handle.rs` |
| `Owner` in the journal was not a directory's owner, nor was the "owner" of a key. | `BlockOwner`; a key has a holder |
| `Writer`, `Replayed`, `Ring` and "sweep" each meant one thing in `cluster` and another elsewhere. "Survey" was the network's and `fsck`'s. | `KeyHolder`, `ReplayDone`, `WatchRing`, scan |
| `hints.recall` had nothing to do with a lock's recall. | `last_lookup` |
| `stirred`, `unchecked_since`, `shut_out`, `Taking`, `look_around`, `mind_own_standing`, `hear_backlog` | `first_started`, `uncheckpointed_since`, `preempt`, `LockAttempt`, `check_members`, `check_own_standing`, `read_backlog` |
| `rename_through` chose between an update and a forwarded call without a word, and set a counter to say "take the lock". | Comments, and `fits_update` |
| `is_owner_alive` was one expression of tuples. | Rewritten |
| Comments that could not be followed, in `send_update`, `Requester::update`, `Batch`, `Fate`, `write_back.rs` and at `Displaced`. | Rewritten |
| Trimming, target, hint, fallback, description, mapper, tenant, registrant, roster, sentinel, stray and dark were used unexplained. | They stay, and the architecture defines them |
| `failpoint`, `reached` and `planted` were on every page, and in no document that comes first. | A paragraph in the architecture |
| The architecture named `Journal::durable` where `close` waits in `Volume::commit_all`, put `Fs` methods in files that have none, and left out the rename's last commit and inline files. | Corrected |
| The README's "both commands" followed a third, and it never mentioned quotas. | Corrected |

A search for types that share a name led to some twenty more renames. The worst was `NodeId`, which in `fuse` was the kernel's number for an inode, and is now `InodeId`. In `fsck` the census and the survey became the inode map and the scan.

Left as they were: the names that every crate has once (`Error`, `Config`, `Stats`, `State`), those that are the protocol's own (a FUSE `Request`, an iSCSI `Session`), and `newborn`,
`handed_down` and `disown`, whose meaning a first guess got right. The architecture counts six steps from a kill, and `recover` counts five from the fence.

## Whether the reorganising cost speed

`farm`, cold and flat out on 64 nodes, in thousands a second, alternating: 25, 17, 30 and 85 before (`5c5efae`), and 26, 32, 56 and 81 after (`ab68de5`, which also has quotas and the rule for sizes).
Only the last pair had a quiet host, so this shows no large loss and no more than that.
