# A store to a file's last page turned another node's synced write into zeros

Open for a punch on the machine that stores.

## How it showed

One node cut a file and extended it with a synced write, while another stored to the last page through a mapping: zeros in 14 of 48 rounds. In the simulator,
a store and its `msync` succeeded and then read as zeros.

## Cause

The kernel clears a page past `i_size`: when it writes the page back, and after it has stored another size or punched a hole. A page could be filled while that size
was too small, or while a thread had yet to do its clearing. The wait for such a thread gave up after 2 s and carried on.

## Fix

[The rules for the size](reads-gave-zeros-past-the-end.md), and one more (`cache/truncators.rs`): no page is filled with bytes that a thread may still clear.
The file keeps its size and its lock meanwhile, so such a fill hardly ever comes. If that wait is given up, the fill fails and nothing is lost.

Left: a store to a hole that its own machine is still punching can be erased.

## Why there is no fix for the punch

After a successful reply `fuse_file_fallocate` calls `truncate_pagecache_range`, which discards every page of the hole, dirty or not, and starts again until it finds none. A local file system holds the
mapping's `invalidate_lock` against faults meanwhile. FUSE takes that lock only for DAX, and no request, notification or call of ours takes it.

So a fault can lock a page of the hole at any moment before that thread has finished, and the thread then sleeps until we answer the `READ`. There are four answers:

- None, until the thread has left. The two wait for each other.
- Zeros. The faulting thread races the puncher for the page, and may see the hole and store to it first. This is what happens, and it takes a program that stores before the `fallocate` has returned.
- The old bytes. A `read` or another node may have seen the hole already, and the page would be written back into it.
- An error. `filemap_fault` asks again at once, without waiting for the puncher, and after two or three errors gives `SIGBUS`. That would kill programs that only read beside a punch.

## What was tried

The errors, in the hope that the puncher would take the page between two of them. One thread punched a page, while another waited to see the hole through a mapping and then stored to it:

| Fills of the hole that were failed before zeros were given | Stores erased | `SIGBUS` |
|--:|--:|--:|
| none | 326 of 888 | 0 |
| one | 291 of 825 | 0 |
| two | 134 of 830 | 797 |

The faulting thread unlocks the page itself, and has it again before the puncher has woken.

To refuse the punch if another thread has had pages of a file that can be mapped for stores, in "Try to refuse a punch beside another thread's mapping, and an overtaken append".
The node cannot tell who will store, or where. So programs that only load beside a punch got `EOPNOTSUPP`, and so did one that stores elsewhere in the file: `punches_and_faults_in_two_files_do_not_stop_two_nodes` and `stores_beside_every_kind_of_drop_fail_no_sync` failed. It was taken out.

Not built: giving the old bytes to a page on which the puncher sleeps, and hiding the hole from everybody until it has left. The node cannot tell on which page a thread sleeps, nor whether it is still in that call.
A wrong guess would leave the old bytes in the file after the punch had returned, which is worse.

## Test

`exactness::sizes::a_synced_write_survives_stores_to_the_last_page_on_another_node`, and the simulator, which now judges every store.
For the rest, `exactness::mappings::a_store_to_a_hole_that_has_been_seen_outlasts_the_punch`.

## Cost

A recall or a change of size can wait for a thread that is in a truncate or a punch. Where that wait is given up, a fault can end in `SIGBUS` after ten seconds.
