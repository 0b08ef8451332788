# Why it is the way it is

One file for each decision: the problem, the options with their figures, and the wrong guesses. Each was written when the
decision was made, so its figures are of that day's code. [docs/](../docs) says how things stand now.

## Membership and recovery

- [failure-detection](failure-detection.md): signs of life go over the network, and verdicts come from the disk.
- [void-leases](void-leases.md): a silent node loses its shared locks with its lease, and keeps its mount.
- [slot-protocol](slot-protocol.md): a lobby of heartbeats, for recoverers that have no slot yet.
- [multipath](multipath.md): several paths under one fence, and a proof in place of a timeout.
- [view](view.md): 1,024 members behind a compare-and-write of one sector.
- [peer-connections](peer-connections.md): numbered messages, so that no connection need be refused.
- [redo-journal](redo-journal.md): group commit, release records, and a replay in one pass.

## Locks

- [lock-keepers](lock-keepers.md): a sector for each partition says who last kept it.
- [lock-handoff](lock-handoff.md): a grant goes down a chain of three keepers.
- [wake-ups](wake-ups.md): what the farm's tail is made of, and the variants that did not shorten it.
- [file-ids](file-ids.md): an id names its creator, so a create sends no message.
- [hot-directories](hot-directories.md): the plain lock, ranges of names and a holder, all built and measured.
- [directory-owners](directory-owners.md): one owner serves every change of a shared directory, and a file's lock is the lease on its names.
- [hot-directory-queue](hot-directory-queue.md): why a hot directory's queue never drained.
- [permission-checks](permission-checks.md): half of a holder's work was the kernel checking permissions.
- [trails](trails.md): the locks of a deep path are fetched side by side.
- [late-requests](late-requests.md): keeping a holder from serving a node that has been recovered.
- [prefetching](prefetching.md): locks, inodes and small files come in bulk ahead of a walk, and the node polls for its next call.
- [name-locks](name-locks.md): a second lock for each directory; built, measured, and removed.
- [moving-directories](moving-directories.md): a move locks its own ancestors, and not the whole tree.
- [advisory-locks](advisory-locks.md): each node records only its own `flock` and `fcntl` locks.
- [long-turns](long-turns.md): no call of a user holds the event loop, or takes memory without bound.

## Files and space

- [forged-metadata](forged-metadata.md): blocks and commits have a keyed seal in place of a checksum.
- [one-tree](one-tree.md): one B+tree a file, with versions in its pointers.
- [write-back](write-back.md): space is reserved at `write`, and blocks are chosen late.
- [carried-data](carried-data.md): why a small file's `close` still waits for two writes.
- [lost-writes](lost-writes.md): the inode counts the write-backs that failed, so any node's `fsync` reports them.
- [unmap](unmap.md): an UNMAP is a write; where free space is remembered across a crash.
- [bad-sectors](bad-sectors.md): spares below the file system, and a table that travels with the view.
- [ledger-room](ledger-room.md): a transaction that would crowd the ledger is turned back, and its call starts again.
- [space-pools](space-pools.md): nodes own pools of extents, and hold no allocation group.
- [full-volume](full-volume.md): one round serves or refuses the starving calls of all nodes.
- [full-preallocation](full-preallocation.md): space set aside is filled with zeros if the tree has no room to cut it.
- [age](age.md): long runs are kept for large files.
- [growing](growing.md): room is kept for the tables, and the rest is appended.
- [room-to-grow](room-to-grow.md): feature flags, spare bytes, and ranges of protocol versions.
- [running-a-studio](running-a-studio.md): damaged names, what `top` shows, times of birth, and the packages.
- [fsck-walk](fsck-walk.md): a walk in sorted waves, with no table of inodes.
- [fsck-repair](fsck-repair.md): three rebuilds, repeated, in place of a fix for each finding.
- [salvage](salvage.md): what is kept of a journal that has lost a commit, and why the volume is walked first.

## The kernel and the disk

- [kernel-boundary](kernel-boundary.md): the node checks rights, each name has its own inode, and nobody looks at a caller's system call.
- [mapped-pages](mapped-pages.md): a dirty page is a write; and an `i_size` that can be raised but not lowered.
- [kernel-caches](kernel-caches.md), [kernel-races](kernel-races.md): the first boundary, which those replaced, and what it taught.
- [killed-callers](killed-callers.md): a killed caller is answered at once, and its call runs on unheard.
- [fuse-codec](fuse-codec.md): why no FUSE library would do.
- [disk-fence](disk-fence.md): a gate for each initiator makes the stand-in disk's fence true.
- [who-may-log-in](who-may-log-in.md): the disk of `allmend up` asks the kernel which user is calling.
- [disk-speed](disk-speed.md): a thread for each connection, and striped files.

## Testing and measuring

- [simulator](simulator.md): an executor that jumps from event to event, and can pause a process.
- [simulation-model](simulation-model.md): record every answer, and search for an order afterwards.
- [kernel-model](kernel-model.md): Linux, modelled behind the bytes of `/dev/fuse`, and held against the real one.
- [recovery-tests](recovery-tests.md): stopping real processes at an exact step.
- [torture-checker](torture-checker.md): judging what clients saw while nodes died.
- [tangled-histories](tangled-histories.md): deciding an order when a hundred calls failed at once.
- [hostile-reading](hostile-reading.md): after two clean campaigns, reading found 26 bugs; and why no campaign could.
- [outside-judges](outside-judges.md): what other people's tests found, and which alarms were not ours.
- [fuzzing](fuzzing.md): edits to a real volume, sealed again to get past the checksums.
- [watching](watching.md): `allmend top` visits the nodes' own ports, and takes no slot.
- [bench-driver](bench-driver.md): a load that charges a stall fully, and does not spread it.
- [bench-realism](bench-realism.md): ordinary users, warm caches, jobs that wait, freshness between machines, and waits counted in a row.
- [scale](scale.md): what grew with machines, nodes, files and age.
- [idle-cost](idle-cost.md): what an idle node wakes for, and why its disk commands stay.
- [baseline](baseline.md): the commit that gains are measured against, and why it is not untuned.
- [bugs](bugs.md): every bug that a test or a review found, and why earlier tests had not.
