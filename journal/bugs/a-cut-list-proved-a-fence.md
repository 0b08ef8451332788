# A list that was cut short proved a fence

**Fixed.** Found by a reviewer (a model) in LIO's source, and then shown in guests of Linux 6.1 and 6.12.

**How it showed.** With 723 registrations, a node was killed while the storage held one of its writes. The fence ended at once. The write then landed on a file that another node had synced. With 703 the fence waited.

**Cause.** READ FULL STATUS holds 64 KiB. By the standard a cut answer states its whole length, and `names_all_of` went by that. LIO states what it has written. So the victim had no session in a list that looked whole, and "all its sessions have ended" was true of none.

**Fix** (`iscsi/src/listing.rs`). The stated length counts for nothing. A list names a victim only if it has its key as often as READ KEYS does.

- If it does not, the proof is a reset. On LIO and FreeBSD the fencer first waits for `--disk-command-timeout`, as for a lost portal, and keeps looking. It waits before the preemption: a second fencer would take a missing key for the first one's work, and only reset.
- On those targets nobody stays registered whom the list does not name. That counts as a full table, so a newcomer takes a registration from a dead node. A plain refusal would have locked out a large farm for good after a blackout.

A mount is refused too if the list has no room for its [flag](../decisions/taking-turns-on-lio.md). LIO lists in the order of registration, so the wait is left for nodes of 0.2.0, and for a restart of LIO that changes the order.

The list is now asked for with 65,504 bytes. LIO's check of its bound is 32 bytes short, and could have written past its buffer.

**Cost.** One READ KEYS for each listing, and two commands for each registration. Other arrays are spared the reset that every fence took once their list was cut, if the victim is in it.

**Tests.** The stand-in cuts its list so whenever it says that it is LIO. `on_lio_a_victim_that_the_list_leaves_out_is_waited_out`, and the test after it, in `crates/cluster/tests/simulated/unproved_fences.rs`.
