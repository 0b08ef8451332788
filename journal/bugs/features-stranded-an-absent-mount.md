# `features enable` stranded a mount that was without its node

**Fixed for a mount that is away for under a minute, and open beyond that.** Found by a tester (a model).

**How it showed.** A machine with a `--rejoin` mount of 0.2.0 stood still for 6 s, and was fenced. `features enable` did not name it, and succeeded.
Its successor refused the volume, and every call on that mount waited without end. A reload got no answer, since a supervisor takes one only while a node serves.

**Cause.** The command looked only at tenants that could still write. A free slot does not say which release its last tenant had.

**Fix** (`fs/src/admin/features.rs`). Before a feature is announced that shuts a release out, the command waits for each mount with `--rejoin` that has lost its node, and judges its successor.
If none comes in about 15 s, it names the mount and changes nothing. A minute after the recovery the mount no longer counts. That is the time for which its deleted files are kept.

The first draft also counted nodes that `fsck` had just recovered, however long ago they had died. `tests/formats` failed on that. Those no longer count.

| Also thought of | Why not |
|---|---|
| Keep the last tenant's versions in its slot | 0.2.0 takes a sector with a further field for damage, and may be the recoverer. |
| Refuse for as long as such a slot is empty | A machine that is gone for good would bar every later feature, unless a new command cleared its slot. |
| Wait the minute out, and go on | It strands the mount whenever its machine is woken only after the command. |

**Cost.** For a minute after any mount with `--rejoin` has died for good, of whichever release, the command fails and must be run again. After a blackout that minute begins with the first mount, unless `fsck` came first.

## What is left

- A mount that is away for longer is still stranded. End it with SIGTERM, and mount with the new release.
- The minute goes by the recoverer's clock. One that is a minute off ends it at once.
- A mount is also missed if another node has taken its slot.

**Tests.** `a_mount_that_may_come_back_with_an_older_release_is_not_shut_out_until_its_time_is_up` and the next, in `crates/fs/tests/fs/features.rs`. The one after those is expected to fail.
