# What was unreadable was taken for corrupt

**Found by** testers (models). During a read error that passed, root's `rmdir` removed a full directory, and a file that expired from the trash leaked for good. `fsck` then found damage on a disk that had lost nothing.

**Cause.** One test, `is_damage`, stood for both, and one helper turned either into an empty result.

**Fix.** `fs/src/certainty.rs` states the three cases. The helper is gone: a reading of the bins is a `Partial`, whose user must say whether it needs the whole. Every use was read:

| Where | While a block is unreadable |
|---|---|
| root's `rm`, `rmdir` and `rename` | `EIO`, and the name stays. |
| expiry | The record stays. Younger files give way in its place. |
| "the trash is empty", after which a full volume keeps nothing | It is not concluded. |
| choosing or freeing a quota's number | `EIO`. Records could otherwise fall to a new tree, and expire at once. |
| `trash enable` after `disable` | `EIO`, since deleted files could come back. |
| `quota show` | The quota is shown with `?` in its path, and not as removed. |
| a walk, asking whether a hard link lies in an inner quota | It fails and is repeated. It used to relabel the file. |
| adoption, and the unmapping of journals | They are tried again. They used to wait for a change of the view. |
| `scrub` of a bin | It says what it has skipped. |
| pruning a snapshot | It fails. It used to cut the chain of copies. |
| quota counters | [Their own entry](an-unread-counter-stayed-zero.md). |

**Left as it was.** Blocks that are freed into a group which stays unreadable are written off once they would fill the ledger; the alternative stops every call on the node.
A listing does not fail for a free slot's unreadable ledger, though that could hold a dead node's last removals. It would otherwise fail for any unused slot with a bad sector. It destroys nothing, and a later one has them.

**Cost.** An inode that is unreadable for good keeps its name until a repair.

**Tests.** Those of `trash::guesses`, and `a_quota_whose_top_cannot_be_read_is_not_shown_as_removed`. The walk, adoption, `scrub` and pruning have no test of their own.
