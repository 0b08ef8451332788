# A full volume and one mapped file deadlocked every node

## How it showed

A job stored to a mapping of a scratch file that another node had unlinked. A write on a third node found the volume full, and never
returned. Nor did any later call that needed space, even after 200 MB had been removed. Jobs that shared mapped files did the same with no unlink.

## Cause

A round of calling in space waited for files' locks: to free orphans, and to write buffers back. A lock's holder first writes its mapped
pages back, those needed space, and they waited for that round. Even `try_lock` waits for an idle holder's surrender.

## Fix

A round waits for no file's lock, and the lock layer stops a node that tries (`never_waiting_for`). `space/lock_waits.rs` has the rest:

- A sweep and a round's write-back use only the locks that they can have at once.
- An unlinked file that is open somewhere is passed over. Its pins are asked for without a recall.
- Any other lock is fetched by a task of its own. A call is not refused while a fetch that began before its second short round is under way.
- A fetch can still wait for pages, as when a mapped file is to be trimmed. So a node whose recall has outlasted 40 rounds lets its calls be refused.
- Once one page of a recall has been refused, the rest get what the pool has, and lead no rounds.

We first gave each wait half a second. That refused writes while the space was on its way, and a mixed load crawled.

## Test

The first four tests in `fs/tests/fs/full_volume.rs`. A quarter of the simulator's `--syscalls` seeds end in a famine with shared mappings (`sim/src/syscalls/famine.rs`).

## Cost

A report and a ration have one more field, and locks one more question. An earlier release ignores both, and is understood.
On a node whose pages have waited 40 rounds, a call can get `ENOSPC` although a lock that is as slow would have brought space.
A full volume takes a second longer to say so in that case.
