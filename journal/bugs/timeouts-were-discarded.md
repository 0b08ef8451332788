# Timeouts were discarded, and errors swallowed

**Found by** a review, which listed twenty waits that give up and go on, and ten errors that are read as answers. It came after [a first such reading](waits-gave-up-and-went-on.md).

**Cause.** `_ = timeout(…)` was written both for a pause and for a wait on which something depends.

**Fix.** `tests/timeouts.rs` forbids it. A wait whose outcome is not looked at is spelt `pause_for`, so that one search finds them all. The test cannot tell whether that is the right choice.

## The waits

| For | Outcome |
|---|---|
| A read-ahead, before a lock is refused | **Fixed:** [it has no limit](a-mappings-flock-outlived-its-job.md). |
| A look at whether a ring goes by its position | **Fixed:** no answer meant no, and a plain write then overwrote the ring's. It now means yes, for a ring's worker and after a ring. A direct transfer by the submitting thread still passes. |
| Other nodes to follow a move | [Fixed](a-rename-gave-up-on-a-node-that-was-following.md), except for a silent or very slow node. |
| A slot's counters | [Fixed](an-unread-counter-stayed-zero.md): the failure is no longer cached. |
| A truncator, or a punch | Safe. It is overtaken, and a fill that it would spoil fails. |
| A pinner | Safe. Its read is made again or fails, or [a witness](../decisions/witnesses-of-dropped-pages.md) reports it. |
| A raise of the size | Safe. It counts only once its thread sleeps in the kernel. |
| A receipt, or a reply with attributes | Safe for a thread that the node can see, which is waited for until it has run. [Open](a-thread-that-runs-late-undoes-news.md) for any other. |
| A `RELEASE`, before `ETXTBSY` | It ends in that error. |
| A count of links, or a second try | A later call fails, with [`ENOENT`](link-misses-a-file-that-has-a-name.md) or `ESTALE`. |
| A node's registration in a directory | It catches up by itself once registered. Until then it is [a slow node](getcwd-on-a-paused-node-shows-the-old-path.md). |
| A killed caller's news | [Open.](killed-extension-is-announced-late.md) No call has succeeded. |
| Other nodes to hear of a smaller size | [Open,](append-went-by-an-old-size.md) for an append's offset only. Without the limit it hung. |
| A dead node's last replies, in a takeover | **[Fixed](a-thread-that-runs-late-undoes-news.md#across-a-takeover)** for a reply that changes a size. Open for any other, whose thread the successor does not know. |
| A store past the end to be cleared | [Open,](a-store-past-the-end-entered-the-file.md) and now logged. The wait also runs out when a drop has cleared it, so an error would be false. |
| An unheard watchdog | [Open.](../decisions/pages-of-a-dead-node.md) A machine without power never answers either. |
| Writes, after a refused reset | [Open.](a-timeout-passed-for-proof-that-a-write-had-ended.md#what-is-left) |

## The errors

| What | Outcome |
|---|---|
| An unreadable answer passed for a node that had gone. | **Fixed** [by a type](nonsense-was-taken-for-a-no.md). |
| Spared files were freed though the groups were only busy. | **[Fixed.](spared-files-were-freed.md)** |
| A damaged directory passes for a deleted one, when a prepared link is resolved. | Not told apart, since a freed block may hold anything. The name is lost with its directory in any case, and a moving file keeps its other name. |
| A damaged orphan is taken off its list. | Safe. Its space waits for `fsck`. |
| An unreadable bin or quota file, a lost policy, a short volume, a failed save at a `close`, full tables at an upgrade | Each had been fixed since the review. |
| A new owner is not stored in time. | The kernel [may refuse a change](new-owner-cannot-set-an-acl.md). It allows none that the node does not check again. |

**Test.** `exactness::rings::a_plain_write_follows_a_rings_or_is_refused_though_no_look_at_them_ends`, and those on the linked pages.
