# A mapping passed its quota without bound

**Found by** a review. Any user filled a sparse file through a shared mapping, and no limit stopped him.

**Cause.** FUSE tells of a store only at its write-back. The first build refused that, which lost stores, and the second let all pass.

**Fix.** The node refuses the *fill* of a hole, so the program gets `SIGBUS` before its store, as on ext4. It counts the holes that it gives to mappings, has the kernel send its dirty pages when those could have used up the allowance, and refuses only once stores have really passed the limit.

To charge each hole as it is filled would be exact. It was not built: a fill does not say whether it is for a load, so to read a large sparse file would have ended in `SIGBUS`, and given `EDQUOT` to others.

**Cost.** Under a limit of space, a fault on a hole looks at the file's map, and waits for a write-back once for each allowance. In one run of a test build on a busy machine, filling 300 MiB took 4.0 s without a limit, 4.4 s under one of 5 GiB, and 5.3 s under one of 310 MiB. A program that maps a file for writing can get `SIGBUS` from a load of a hole while stores have overdrawn its tree.

The first fix let a program load all its holes and store to them afterwards. So a file's pages are now dropped when the holes that are out exceed the room that is left.

Its test also failed now and then, with 16 MiB stored under a limit of 10. The first guess was that the wait for the stores ran out, but a longer one changed nothing. `mincore` showed the read-ahead up to 6 MiB in front of the stores. Now a read-ahead gets only holes that the allowance covers, so near the limit they come page by page.

A tester (a model) then found that a read-only mapping and `sendfile` were refused too, if anybody on the node had the file open for writing. Only a fill through a writable descriptor is now.

It also found that a removed file counted for seconds, beside a job that kept storing to another. The wait for *all* files' stores outlived the fill, and kept their descriptors open. Now it waits for its own file only, and holds none.

The test that loads first once ran out of its minute, at a load average of over 200, and not again in 80 runs. By reading, each new fault restarted the drop of the holes, which could then take that very page. Fills are now held off during it. That this was the cause is not shown.

Descriptors share their pages, so a program could still load holes through a read-only one, and store to them through another. It seemed that readers would need an inode of their own.
But their holes can be counted like a writer's, and the stores then show the abuse. Readers are refused only once the files that they share have passed the limit by 2 MiB, twice what a writer's own faults allow.
A tester (a model) found that readers of other files in the tree were refused too, so each file now has its own count.
Near a limit, a reader of a file that is open for writing gets its holes page by page too. In a full quota, `sendfile` of 256 MiB of holes took him 3.3 to 4.8 s, and 0.1 s before.

**Tests.** `holes_that_are_loaded_through_another_descriptor_are_limited_too`, `a_removed_mapping_makes_room_beside_a_job_that_keeps_storing`, `a_reader_gets_the_holes_of_a_file_whose_writer_has_overdrawn_the_tree`, `a_mapping_of_a_sparse_file_is_stopped_near_the_limit_and_loses_no_store`, and `a_mapping_that_loads_all_its_holes_first_is_stopped_too`
