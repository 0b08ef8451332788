# Mapped pages, and the kernel's idea of a size

**Problem.** At `ab92d23` a write that was synced and closed was undone when a mapping on the same node stored to other bytes of its page: 1,394 of 2,000 records.
Mappings on two nodes undid each other's `msync`. And `sendfile`, asynchronous reads and mappings gave end of file after another node's append, every time.

## A dirty page is a write

The kernel dirties a mapped page without a request, and later writes all of it. The old recall acknowledged those writes and carried them out when the lock came
*back*, over whatever other nodes had written since.

| option | |
|---|---|
| Write only the bytes that differ from what was read | Needs a copy of every mapped page, and a store that puts an old value back is lost. Two nodes still never see each other's stores. Not built. |
| Refuse shared writable mappings | SQLite, linkers and HDF5 use them. |
| **Fill pages under the exclusive lock while the file is open `O_RDWR`, and write them back before it goes** | Chosen. Samba's `ping_pong -rwm` passes. |

The write-back arrives in the middle of the surrender, when the lock cache admits nobody. So the cache has a new step, in which the holder *lends* the lock to
local callers and then takes it back. A review by reading found the hazard in that within minutes: the sweep is a local caller too, and could delete the
file, whose old inode then travelled on in the lock's value.

The price is that nodes which all map a file that they opened `O_RDWR` pass its lock around, even if they only read. The kernel does not tell us of a mapping.

## Raising the size

| option | |
|---|---|
| At a recall, raise `i_size` to something huge, so that every path asks | No message, and it holds for a paused node too. But `O_APPEND`'s offset and a crossed `SEEK_END` would be huge, and every read would rest on the weak path below. Not built. |
| Have the reader fetch the lock when it hears of growth | An idle descriptor would force a commit for each write of a log. |
| **The writer tells the nodes that pin the file, and waits** | Chosen. One round trip for an extending write, only while another node has the file open. |

A writer can die between growing the file and saying so, so the others look at their open files whenever a member has gone.

## Lowering it

Nothing can. A reply may, but is discarded if `attr_version` rose after its request was made, and every notification raises that. The test is two threads that read a
file through the page cache while another node saves over it with `O_TRUNC`; the figure is reads with zeros in them.

| step | wrong |
|---|--:|
| `ab92d23` | about 1 in 100 |
| Answer the reads under way under the old lock, and end the recall with one pass over the whole file. Every unanswered read is then younger than the last notification. | 1 in 14,178 |
| Also make a pass if any reply was sent, so that none is stored late | **191 in 5,220** |
| Let the reads under way find the end before the first pass | 15 in 26,045 |
| Wait for notifications and for `truncate_pagecache` too, and answer a read past the end after the others | 2 in 34,882 |

**The wrong guess** is the third row. We had taken a crossed read to be harmless if it was answered under the old lock, since the file had not changed yet. But
the size is often still too large from the change *before*, because the reply that would have lowered it was crossed by that recall. More passes made that the
usual case.

What is left needs the page cache to be given up for `read`: a direct read does not look at `i_size` at all.
