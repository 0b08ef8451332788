# Why it is the way it is

The project's history: its [decisions](#decisions), its [checks](#checks) and its [bugs](#bugs). Each file was written at the time,
so its figures and paths are of that day's code. [docs/](../docs) says how things stand now.

## Decisions

One file for each: the problem, the options with their figures, and the wrong guesses.

### Membership and recovery

- [failure-detection](decisions/failure-detection.md): signs of life go over the network, and verdicts come from the disk.
- [void-leases](decisions/void-leases.md): a silent node loses its shared locks with its lease, and keeps its mount.
- [pages-of-a-dead-node](decisions/pages-of-a-dead-node.md): only changes to the files that it had mapped wait until their pages are gone.
- [read-gate](decisions/read-gate.md): fanotify holds up the reads that a silent node's kernel would answer by itself.
- [freezing-the-jobs](decisions/freezing-the-jobs.md): rejected, since only the operator can say who they are.
- [slot-protocol](decisions/slot-protocol.md): a lobby of heartbeats, for recoverers that have no slot yet.
- [rejoining](decisions/rejoining.md): a mount that outlives its node: the model's rules, what a job is, and what keeps jobs from failing.
- [retained-locks](decisions/retained-locks.md): the view lists a dead node until its successor has taken up its advisory locks, and only their rivals wait.
- [giving-locks-back](decisions/giving-locks-back.md): how a successor proves that nobody has missed a dead node's advisory locks.
- [file-handles](decisions/file-handles.md): node ids that lead to their files on every node, and what it took for ids to come back.
- [gateways](decisions/gateways.md): NFS-Ganesha and Samba on a node that can die, listings while jobs publish, 32-bit programs and `updatedb`.
- [after-a-fault](decisions/after-a-fault.md): where the waits go, a successor's first seconds, why jobs were barred, and what is left once busy nodes are fenced early.
- [what-a-death-costs](decisions/what-a-death-costs.md): the timeline of a stop on 64 nodes, and the work that the survivors did for nothing.
- [early-fences](decisions/early-fences.md): a node that will rejoin states a short patience and lease, and more when it is late.
- [crowds](decisions/crowds.md): a thousand nodes: unrest, witnesses, a clerk, one reset for all, 2,048 slots, and the drills on real processes.
- [many-machines](decisions/many-machines.md): up to 1,024 nodes on 64 machines, and what stops the rate from growing.
- [typed-questions](decisions/typed-questions.md): one enum of channels, and one `ask`.
- [turning-features-on](decisions/turning-features-on.md): a feature is announced, and then active.
- [multipath](decisions/multipath.md): several paths under one fence, and a proof in place of a timeout.
- [choosing-paths](decisions/choosing-paths.md): two paths in use, and spares that stay logged in.
- [ways-of-real-arrays](decisions/ways-of-real-arrays.md): no HEAD OF QUEUE, and how long to stay away when a target asks.
- [proving-a-fence](decisions/proving-a-fence.md): a login or a reset on a disk that we do not know, and a trial before `mkfs`.
- [view](decisions/view.md): 1,024 members behind a compare-and-write of one sector.
- [peer-connections](decisions/peer-connections.md): numbered messages, so that no connection need be refused.
- [redo-journal](decisions/redo-journal.md): group commit, release records, and a replay in one pass.
- [Doing without LIO's lock](decisions/taking-turns-on-lio.md)
- [One verdict of death](decisions/one-verdict.md)

### Locks

- [lock-keepers](decisions/lock-keepers.md): a sector for each partition says who last kept it.
- [lock-handoff](decisions/lock-handoff.md): a grant goes down a chain of three keepers.
- [wake-ups](decisions/wake-ups.md): what the farm's tail is made of, and the variants that did not shorten it.
- [the-farms-tail](decisions/the-farms-tail.md): why the p99 is 10 ms, why a backlog stays, and polling on a machine that wakes slowly.
- [cost-of-an-operation](decisions/cost-of-an-operation.md): where an operation's microseconds go, the floor, and what each change took away.
- [cold-caches](decisions/cold-caches.md): the steps of a publish, freed blocks that are used again first, and layouts of the code that gained nothing.
- [file-ids](decisions/file-ids.md): an id names its creator, so a create sends no message.
- [hot-directories](decisions/hot-directories.md): the plain lock, ranges of names and a holder, all built and measured.
- [directory-owners](decisions/directory-owners.md): one owner serves every change of a shared directory, and a file's lock is the lease on its names.
- [publishing](decisions/publishing.md): a publish in four messages: confirmations off the lock, presumed names, and convoys.
- [hot-directory-queue](decisions/hot-directory-queue.md): why a hot directory's queue never drained.
- [permission-checks](decisions/permission-checks.md): half of a holder's work was the kernel checking permissions.
- [trails](decisions/trails.md): the locks of a deep path are fetched side by side.
- [cold-reads](decisions/cold-reads.md): requests by their cause, trails told by the parent, no guess among logs, and designs for a shorter grant.
- [late-requests](decisions/late-requests.md): keeping a holder from serving a node that has been recovered.
- [fresh-files](decisions/fresh-files.md): the second miss fetches a directory, measured with real programs; a job's start; `READDIRPLUS`.
- [prefetching](decisions/prefetching.md): locks, inodes and small files come in bulk ahead of a walk, and the node polls for its next call.
- [renames-go-by-pledges](decisions/renames-go-by-pledges.md): a rename waits only for nodes whose own renames are younger, and takes the turn only if one refuses.
- [renames-take-turns](decisions/renames-take-turns.md): a rename waits until the other kernels have followed, and one lock keeps two from waiting for each other.
- [name-locks](decisions/name-locks.md): a second lock for each directory; built, measured, and removed.
- [moving-directories](decisions/moving-directories.md): a move locks its own ancestors, and not the whole tree.
- [advisory-locks](decisions/advisory-locks.md): each node records only its own `flock` and `fcntl` locks.
- [long-turns](decisions/long-turns.md): no call of a user holds the event loop, or takes memory without bound.
- [cold-lookups](decisions/cold-lookups.md): the messages of a cold lookup.

### Files and space

- [forged-metadata](decisions/forged-metadata.md): blocks and commits have a keyed seal in place of a checksum.
- [one-tree](decisions/one-tree.md): one B+tree a file, with versions in its pointers.
- [block-store](decisions/block-store.md): one type moves file data. A write needs a claim or a lock, and a read gives only checked bytes.
- [write-back](decisions/write-back.md): space is reserved at `write`, and blocks are chosen late.
- [write-behind](decisions/write-behind.md): early writes that decide nothing, and `copy_file_range` inside the node.
- [data-checksums](decisions/data-checksums.md): items of their own, each right or unknown after any crash.
- [slow-writes](decisions/slow-writes.md): small writes wait for wake-ups, and why one connection ends at 2,700 MiB/s.
- [node-cache](decisions/node-cache.md): what the node keeps of files' bytes, when that goes, and why counting bytes did not bound memory.
- [carried-data](decisions/carried-data.md): why a small file's `close` still waits for two writes.
- [round-trips-of-a-write](decisions/round-trips-of-a-write.md): a commit is read back beside its write, the last block stays in memory, and what did not speed up streams.
- [lost-writes](decisions/lost-writes.md): the inode counts the write-backs that failed, so any node's `fsync` reports them.
- [unmap](decisions/unmap.md): an UNMAP is a write; where free space is remembered across a crash.
- [bad-sectors](decisions/bad-sectors.md): spares below the file system, and a table that travels with the view.
- [ledger-room](decisions/ledger-room.md): a transaction that would crowd the ledger is turned back, and its call starts again.
- [space-pools](decisions/space-pools.md): nodes own pools of extents, and hold no allocation group.
- [full-volume](decisions/full-volume.md): one round serves or refuses the starving calls of all nodes.
- [full-preallocation](decisions/full-preallocation.md): space set aside is filled with zeros if the tree has no room to cut it.
- [age](decisions/age.md): long runs are kept for large files.
- [growing](decisions/growing.md): room is kept for the tables, and the rest is appended.
- [several-luns](decisions/several-luns.md): one disk made of many, a heartbeat that waits for all, and a count that shows an old copy.
- [room-to-grow](decisions/room-to-grow.md): feature flags, spare bytes, and ranges of protocol versions.
- [running-a-studio](decisions/running-a-studio.md): damaged names, what `top` shows, times of birth, and the packages.
- [fsck-walk](decisions/fsck-walk.md): a walk in sorted waves, with no table of inodes.
- [fsck-repair](decisions/fsck-repair.md): three rebuilds, repeated, in place of a fix for each finding.
- [fsck-in-bounded-memory](decisions/fsck-in-bounded-memory.md): sums as a sieve, before the walk that remembers.
- [scrub](decisions/scrub.md): read with no lock, and again with one before reporting.
- [quotas](decisions/quotas.md): a label in each inode, counters for each slot, and allowances.
- [trash](decisions/trash.md): removed files stay where they are, and records keep them as names do.
- [trash-clocks](decisions/trash-clocks.md): the trash compares no two clocks before it deletes.
- [snapshots](decisions/snapshots.md): two epochs for each, copies made at the commit, and deadlists.
- [no-upper-layers](decisions/no-upper-layers.md): an overlay's upper layer is refused, as on NFS.
- [flags-and-overlays](decisions/flags-and-overlays.md): flags as part of the permissions, and two causes of `ESTALE` in an overlay.
- [busiest-jobs](decisions/busiest-jobs.md): counting by process, only while somebody watches.
- [salvage](decisions/salvage.md): what is kept of a journal that has lost a commit, and why the volume is walked first.
- [An overwrite that a successor may have to finish gets new blocks](decisions/overwrites-out-of-place.md)

### The kernel and the disk

- [kernel-boundary](decisions/kernel-boundary.md): the node checks rights, each name has its own inode, and nobody looks at a caller's system call.
- [gates](decisions/gates.md): the kernel keeps names again, behind their directories' attributes, and a file handle expires them.
- [what-fuse-forces-on-names](decisions/what-fuse-forces-on-names.md): which faults of names no server can mend, by the kernel's source.
- [what-counts-as-outside](decisions/what-counts-as-outside.md): the terms of a proof that only Linux, Ganesha or Samba can help, and thirteen verdicts.
- [what-calls-wait-for](decisions/what-calls-wait-for.md): sampling for `top`, `check-node`, and room for 1,024 slots.
- [what-fuse-forces-on-bytes](decisions/what-fuse-forces-on-bytes.md): the same for bytes, sizes and waits, with three proofs that failed.
- [no-page-cache-for-reads](decisions/no-page-cache-for-reads.md): two attempts at shared mappings on RHEL 9, and why no choice of files is exact.
- [where-the-kernel-does-not-ask](decisions/where-the-kernel-does-not-ask.md): each such case, and what the node does about it.
- [no-zero-range](decisions/no-zero-range.md): `FALLOC_FL_ZERO_RANGE` is refused, since either it or a read had to fail.
- [single-user-mounts](decisions/single-user-mounts.md): a node that cannot see every caller first served only its own user, and is now refused. The alert for mounts that are running.
- [mapped-pages](decisions/mapped-pages.md): a dirty page is a write; and an `i_size` that can be raised but not lowered.
- [writable-mappings](decisions/writable-mappings.md): an option, so that by default the kernel holds no dirty page; and how the checkers judge cached reads.
- [cached-reads](decisions/cached-reads.md): read-only descriptors use the page cache, and each read still asks the node.
- [witnesses-of-dropped-pages](decisions/witnesses-of-dropped-pages.md): a copy into a dropped page fails the next confirmation.
- [mappers](decisions/mappers.md): reads of a file that is mapped for writing go to its node, so that pinned pages stay.
- [appends-in-pieces](decisions/appends-in-pieces.md): a cut write is written ahead from its caller's memory, or else waits or ends short.
- [kernel-caches](decisions/kernel-caches.md), [kernel-races](decisions/kernel-races.md): the first boundary, which those replaced, and what it taught.
- [killed-callers](decisions/killed-callers.md): a killed caller is answered at once, and its call runs on unheard.
- [threads](decisions/threads.md): three bounded pools, each with a reserve.
- [threads-for-bytes](decisions/threads-for-bytes.md): sessions that only read, a pump, senders and responders; and why no further session writes.
- [fuse-codec](decisions/fuse-codec.md): why no FUSE library would do.
- [disk-fence](decisions/disk-fence.md): a gate for each initiator makes the stand-in disk's fence true.
- [who-may-log-in](decisions/who-may-log-in.md): the disk of `allmend up` asks the kernel which user is calling.
- [disk-speed](decisions/disk-speed.md): a thread for each connection, and striped files.
- [Modules for Ganesha and Samba](decisions/gateway-modules.md)
- [The last rows: which prices were paid](decisions/the-last-rows.md)
- [slices](decisions/slices.md): a node that is behind serves a few threads at a time.
- [one-unit-of-code](decisions/one-unit-of-code.md): fat LTO gains a tenth, and its build takes too long.
- [waits-of-a-change](decisions/waits-of-a-change.md): what a change waits for.
- [what-untouched-files-wait-for](decisions/what-untouched-files-wait-for.md): what untouched files wait for after a death.

### The code, its tests and its benchmarks

- [simulator](decisions/simulator.md): an executor that jumps from event to event, and can pause a process.
- [simulation-model](decisions/simulation-model.md): record every answer, and search for an order afterwards.
- [kernel-model](decisions/kernel-model.md): Linux, modelled behind the bytes of `/dev/fuse`, and held against the real one.
- [recovery-tests](decisions/recovery-tests.md): stopping real processes at an exact step.
- [guests-and-probes](decisions/guests-and-probes.md): tests on Debian's kernels under a clock of instructions, and probes in place of versions.
- [running-the-tests](decisions/running-the-tests.md): namespaces for each test, and the steps side by side.
- [compiling-futures-once](decisions/compiling-futures-once.md): boxes at the edges of crates take a third off the build.
- [one-rig](decisions/one-rig.md): one crate starts real clusters, and what stays apart.
- [layout](decisions/layout.md): the crates, their folders, and the parts of the file system.
- [torture-checker](decisions/torture-checker.md): judging what clients saw while nodes died.
- [tangled-histories](decisions/tangled-histories.md): deciding an order when a hundred calls failed at once.
- [fuzzing](decisions/fuzzing.md): edits to a real volume, sealed again to get past the checksums.
- [watching](decisions/watching.md): `allmend top` visits the nodes' own ports, and takes no slot.
- [bench-driver](decisions/bench-driver.md): a load that charges a stall fully, and does not spread it.
- [bench-realism](decisions/bench-realism.md): ordinary users, warm caches, jobs that wait, freshness between machines, and waits counted in a row.
- [detours](decisions/detours.md): passing over a slow keeper without a view, and keepers from different racks.
- [passing-a-silent-holder](decisions/passing-a-silent-holder.md): a walk reads a silent node's directory from its journal.
- [broadcasts](decisions/broadcasts.md): `statfs`, moves, sweeps and freed files without asking every node, and why a file's `chown` still tells all.
- [quota-books](decisions/quota-books.md): a raise of an allowance and a `df` in a tree, without asking every node.
- [receipts](decisions/receipts.md): how a successor looks up whether a change was made, and what it used to infer.
- [successors-locks](decisions/successors-locks.md): trustees through an upgrade, and orphans that are spared after a fence.
- [scale](decisions/scale.md): what grew with machines, nodes, files and age.
- [idle-cost](decisions/idle-cost.md): what an idle node wakes for, and why its disk commands stay.
- [A manual of twelve pages](decisions/a-manual-of-twelve-pages.md): sorting by reader, a new reader's trial, and the edges by count.

## Checks

- [the-list-of-wrong-answers](checks/the-list-of-wrong-answers.md): how each known way to lose data, answer wrongly or gain a right has ended.
- [every find and known bug](checks/every-find-and-known-bug.md): which are fixed, tried, without a fix or not reached, and what their reproducers show.
- [contradictions and weaker promises](checks/contradictions-and-weaker-promises.md): what became of those that the documents of 0.2.0 had.
- [an hour on separate machines](checks/an-hour-on-separate-machines.md): 178 faults under the brief's load, and 256 and 1,024 nodes that evict nobody.
- [an hour on a starved machine](checks/an-hour-on-a-starved-machine.md): the same load on a quarter of the cores that it needs.
- [where-the-time-goes](checks/where-the-time-goes.md): `farm` on 64 machines beside its limit, from 64 to 1,024 nodes.
- [final runs after 88b82143](checks/final-runs-after-88b82143.md): an hour of `farm` that a busy host ended, and the checks on LIO and under systemd.
- [a-torn-append-and-42-errors](checks/a-torn-append-and-42-errors.md): like runs for two finds whose records are lost.
- [speeds](checks/speeds-up-to-4eb8f01.md): every benchmark up to `4eb8f01`, with MooseFS, CephFS and GlusterFS, and [a plot of two kills](checks/plots/kills-60a6696.svg).
- [speeds with caches](checks/speeds-with-caches.md): trusted names and the node's cache beside `4eb8f01` and MooseFS, and a series that a busy host spoiled.
- [speeds with shared directories](checks/speeds-with-shared-directories.md): nine loads beside `4eb8f01` and MooseFS, a trash's cost, and the waits when nodes die.
- [speeds at 44f2f2c2](checks/speeds-at-44f2f2c2.md): beside `e0fb3075`, the first version and MooseFS, and deaths on a full volume.
- [speeds at 09c5fb17](checks/speeds-at-09c5fb17.md): what ending the wrong answers has cost, beside `e0fb3075`, and real programs.
- [speeds at da52e03c](checks/speeds-at-da52e03c.md): every load beside `4eb8f01`, the baseline and MooseFS, the tuned build, what each feature costs, and [a plot of kills](checks/plots/kills.svg).
- [scale](checks/scale-up-to-4eb8f01.md): 16 machines, 512 nodes, ten million files and an aged volume, and [a plot of the faults](checks/plots/scale-faults.svg).
- [torture](checks/torture-up-to-4eb8f01.md): every long run, and each change to the checker.
- [torture-after-4eb8f01](checks/torture-after-4eb8f01.md): the long runs since, and an hour that failed by two calls.
- [campaigns](checks/campaigns-up-to-4eb8f01.md): millions of the simulator's seeds, and what they found.
- [promises taken back](checks/promises-taken-back-at-548bb41.md): where the documents once contradicted the promises.
- [The long runs on `6c2263db`](checks/final-runs-6c2263db.md)
- The checks of every promise, on [548bb41](checks/promise-check-548bb41.md), [adf6054](checks/promise-check-adf6054.md), [d7d919c](checks/promise-check-d7d919c.md), [ae9e43d](checks/promise-check-ae9e43d.md), [e2fdc14](checks/promise-check-e2fdc14.md), [19096e4](checks/promise-check-19096e4.md), [a984afa](checks/promise-check-a984afa.md), [ae50688](checks/promise-check-ae50688.md), [b1045b87](checks/promise-check-b1045b87.md), [4544d186](checks/promise-check-4544d186.md), [da52e03c](checks/promise-check-da52e03c.md), [6c2263db](checks/promise-check-6c2263db.md) and [88b82143](checks/promise-check-88b82143.md).
- [the trash, flags and overlays](checks/trash-flags-and-overlays.md): a second reading of the changed tests, and three rights that the trash gave to strangers.
- [the trash's new rules](checks/trash-rules.md): a second reading of the changed tests, and the hints in a cluster of two releases.
- [mounts and names](checks/mounts-and-names-after-4eb8f01.md): a second reading of the changed tests, and real mounts beside those of `4eb8f01`.
- [bytes-at-the-kernels-edge](checks/bytes-at-the-kernels-edge.md): a second reader's verdicts on changed tests, and what real mounts then showed.
- [arrays, fences and sectors](checks/arrays-after-4eb8f01.md): a second reading of the changed tests, and the new commands as an administrator uses them.
- [runs after 4eb8f01](checks/runs-after-4eb8f01.md): speeds beside that release, the time of the tests, and the seeds that fail.
- [changed tests, with caches](checks/changed-tests-with-caches.md): a second reading of the changed tests, attempts on the responders, copies and absences, and why small writes look slower.
- [whole-runs-with-caches](checks/whole-runs-with-caches.md): what failed in each run of all tests, and why.
- [a new user](checks/a-new-user-at-da52e03c.md): the first steps, the example, the package, old volumes and the reproducers of earlier bugs on 0.2.0, and why many links of one file became slow.
- [a new reader](checks/a-new-reader-at-88b82143.md): a farm on two LUNs, a backup, a slow LUN and a new array, with only the manual.
- [The hour of faults, on `f300ff80` with one fix](checks/the-hour-after-f300ff80.md)
- [The runs on `67a41130` and `e827503d`](checks/final-runs-e827503d.md)
- [What the fixes since `c7713e51` cost](checks/cost-of-the-fixes.md), and [what testers found in them](checks/testers-after-c7713e51.md)
- [What a tester found in the fixes since `e0fb3075`](checks/testers-after-e0fb3075.md), and in the changes since [`3a8d578a`](checks/testers-after-3a8d578a.md) and [`88b82143`](checks/testers-after-88b82143.md)
- [Fresh seeds of the simulator after `88b82143`](checks/fresh-seeds-after-88b82143.md): a livelock, and a rename that lost its turn.
- [What a tester found in several LUNs and in snapshots](checks/testers-of-luns-and-snapshots.md)
- [Speeds and checks at `d114a975`](checks/speeds-at-d114a975.md)
- [Loosened tests, made strict again](checks/tests-made-strict-again.md)
- [A second reading of the last eleven rows](checks/second-reading-of-the-last-rows.md): which have ended, and what loosened the tests meanwhile
- [A second reading](checks/second-reading-after-e0fb3075.md) of the proofs of what is outside, and of the tests and promises that changed after `e0fb3075`
- [A second reading of the changes after `88b82143`](checks/second-reading-after-88b82143.md): each suspicion, and why it does not hold
- [hostile-reading](checks/hostile-reading.md): after two clean campaigns, reading found 26 bugs; and why no campaign could.
- [outside-judges](checks/outside-judges.md): what other people's tests found, and which alarms were not ours.
- [baseline](checks/baseline.md): the commit that gains are measured against, and why it is not untuned.
- [hunting-for-chance-in-the-guests](checks/hunting-for-chance-in-the-guests.md): what varies under a clock of instructions, and how to force it.
- [A record of requests at `0ffce882`](checks/a-record-of-requests-at-0ffce882.md)
- [A record of requests at `2d18e68b`](checks/a-record-of-requests-at-2d18e68b.md)
- [A record of requests at `23b594c7`](checks/a-record-of-requests-at-23b594c7.md)
- [The fixes of takeovers, at badc745c](checks/a-tester-on-the-fixes-of-takeovers.md)
- [Cached reads, mappings and programs at `0ffce882`](checks/cached-reads-and-programs-at-0ffce882.md)
- [Upgrades and the operator's tools at `0ffce882`](checks/upgrades-and-tools-at-0ffce882.md)
- [Upgrades and the operator's tools at `2d18e68b`](checks/upgrades-and-tools-at-2d18e68b.md)
- [Upgrades and the operator's tools at `23b594c7`](checks/upgrades-and-tools-at-23b594c7.md)
- [Linux's own clients, and real programs, at `2d18e68b`](checks/clients-and-programs-at-2d18e68b.md)
- [Linux's own clients, and real programs, at `23b594c7`](checks/clients-and-programs-at-23b594c7.md)
- [A tester on the fixes at `03adc536`](checks/a-tester-on-the-fixes-at-03adc536.md)
- [A tester on the fixes at `15f29581`](checks/a-tester-on-the-fixes-at-15f29581.md)
- [The fixes of the watchdog and of the gateways, after `2d18e68b`](checks/a-tester-on-the-watchdog-and-the-gateways.md)
- [A tester on old SMB handles, at `1492e634`](checks/a-tester-on-old-smb-handles.md)
- [Second readings, and the gateways' fixes, after `23b594c7`](checks/second-readings-and-gateways-after-23b594c7.md)
- [Where the time goes, on one LUN](checks/where-the-time-goes-on-one-lun.md)
- [The fixes of the trash and of the gateways, at 2e2ccc74](checks/a-tester-on-the-trash-and-the-gateways.md)
- [A tester on the turns on LIO](checks/a-tester-on-the-turns-on-lio.md)
- [The runs after ddb0f336](checks/runs-after-ddb0f336.md)
- [The work on speed, under faults, up to 01d1594c](checks/a-tester-on-the-faster-system.md)
- [The faster system on separate machines](checks/the-faster-system-on-separate-machines.md)
- [The turns on the real LIO](checks/the-turns-on-the-real-lio.md)
- [The runs after 2d18e68b](checks/runs-after-2d18e68b.md)
- [The runs after 5d4ea73c](checks/runs-after-5d4ea73c.md)
- [The hour of `torture` at 23b594c7](checks/the-hour-of-torture-at-23b594c7.md)
- [The final runs after 23b594c7](checks/final-runs-after-23b594c7.md)
- [The hour on separate machines, again](checks/the-hour-on-separate-machines-again.md)
- [Speeds at `01d1594c`](checks/speeds-at-01d1594c.md)
- [What the fixes since 0.2.0 cost](checks/speeds-at-f79cf607.md)

## Bugs

One file for each root cause: how it showed, the fix or what was tried, its test, and what the fix cost. The earliest are together in [one file](bugs/README.md),
and [fixes-by-release](bugs/fixes-by-release.md) says which release fixed what.

### Open, wholly or in part

[The known issues](../docs/known-issues.md), [the rare bugs](../tests/known-bugs/rare.md) or the entry itself says what is left of each.

- [A successor gave a directory before it was listed there](bugs/a-successor-gave-a-directory-before-it-was-listed.md)
- [The trash went for the space of closed files that were being spared](bugs/the-trash-went-for-spared-files.md)
- [A quota refused for the deleted files of a node that had gone](bugs/a-quota-refused-for-a-departed-nodes-deleted-files.md)
- [A racing rename of a directory said `ESTALE`](bugs/a-racing-rename-said-estale.md)
- [A counter that could not be read stayed zero](bugs/an-unread-counter-stayed-zero.md)
- [Renames of directories queue for one turn](bugs/renames-of-directories-queue-for-one-turn.md)
- [Two tests of racing renames fail on a starved machine](bugs/a-repeated-rename-was-missed-under-starvation.md)
- [Overload outlasts the verdict](bugs/overload-outlasts-the-verdict.md)
- [What was unreadable was taken for corrupt](bugs/unreadable-was-taken-for-corrupt.md)
- [Two nodes took one slot on LIO](bugs/two-nodes-took-one-slot-on-lio.md)
- [Many mappers keep a dead node's pages for longer than it has stated](bugs/many-mappers-outlast-a-dead-nodes-lease.md)
- [Half a login stopped every fence on LIO](bugs/half-a-login-stopped-every-fence.md)
- [A long read saw half of a write](bugs/a-long-read-sees-half-a-write.md)
- [A cached read ends short before its error](bugs/a-cached-read-ends-short-before-an-error.md)
- [A populated mapping never returns at a damaged block](bugs/a-populated-mapping-never-returns-at-damage.md)
- [A write that succeeded was seen torn](bugs/a-finished-write-was-seen-torn.md)
- [A create never returned after a takeover](bugs/a-create-spun-after-a-takeover.md)
- [The turn of renames jammed](bugs/the-turn-of-renames-jammed.md)
- [A crash left synced blocks without checksums](bugs/a-crash-left-synced-blocks-without-sums.md)
- [A lost write showed another user's bytes](bugs/a-lost-write-showed-anothers-bytes.md)
- [A lost write of an inode gave a small file's old bytes](bugs/a-lost-write-of-an-inode-gave-old-bytes.md)
- [A barred job's read said `EPERM` for `EIO`](bugs/a-barred-jobs-read-said-eperm.md)
- [Files were freed while a mount that had them open waited for its successor](bugs/spared-files-were-freed.md)
- [A mount that was changing hands showed a false end of file](bugs/a-false-end-between-two-nodes.md)
- [A check went by a mode without its ACL](bugs/a-check-went-by-a-mode-without-its-acl.md)
- [A full volume and one mapped file deadlocked every node](bugs/a-full-volume-and-a-mapped-file-deadlocked.md)
- [A rename said `ESTALE`, because its source was taken for its target](bugs/a-renames-source-was-taken-for-its-target.md)
- [A file that an overlay has copied up is stale without its origin's name](bugs/an-overlays-copy-is-stale-without-its-origins-name.md)
- [Calls went by the dentry of a directory that another node had removed](bugs/calls-went-by-a-removed-directorys-dentry.md)
- [A user could take a dead stand-in disk's port](bugs/disk-does-not-prove-itself.md)
- [After a blackout with a full table of registrations, nothing could mount](bugs/full-table-of-registrations-locks-everybody-out.md)
- [Ganesha acted as root for its clients](bugs/ganesha-acted-as-root.md)
- [`getcwd` below a moved directory shows the old path while a parent is busy](bugs/getcwd-below-a-moved-directory-shows-the-old-path.md)
- [A pause of a whole machine killed jobs that only read](bugs/a-pause-killed-readers.md)
- [A neighbour's write killed the jobs that shared its log](bugs/a-neighbours-write-killed-readers.md)
- [`cat` never caught up with two appenders](bugs/cat-never-caught-up.md)
- [A timeout, or a guess, passed for proof that a write had ended](bugs/a-timeout-passed-for-proof-that-a-write-had-ended.md)
- [A survey overlooked newcomers, and stood back for the dead](bugs/a-survey-overlooked-newcomers-and-the-dead.md)
- [One user's deleted files gave everybody `ENOSPC`](bugs/one-users-deleted-files-give-all-enospc.md)
- [Before Linux 6.16, a queued page overwrote another node's write](bugs/queued-page-overwrote-a-write.md)
- [Calls that are refused do harm](bugs/refused-calls-do-harm.md)
- [A writer of LMDB slept for ever](bugs/a-futex-was-woken-on-one-node-only.md)
- [A failover that held a node several times got it fenced](bugs/repeated-holds-are-taken-for-lag.md)
- [An SMB client outlived its lock](bugs/an-smb-client-outlived-its-lock.md)
- [Linux's SMB client unlocks too soon](bugs/linuxs-smb-client-unlocks-too-soon.md)
- [An NFS client puts old bytes back](bugs/an-nfs-client-puts-old-bytes-back.md)
- [Samba deleted a newer file](bugs/samba-deleted-a-newer-file.md)
- [`mkfs --force` wiped a mounted volume, and `fsck` fenced its nodes](bugs/tools-take-a-mounted-volume.md)
- [One unreadable coordinating sector stopped every mount, recovery or repair](bugs/unreadable-sector-stops-mounts-and-repair.md)
- [Spared files pushed out the trash](bugs/spared-files-pushed-out-the-trash.md)
- [`fsync` confirmed a write that had died with its node](bugs/fsync-confirmed-a-write-that-died-with-its-node.md)
- [A script went on after its step had lost something](bugs/a-script-outlived-its-steps-loss.md)
- [A refused change barred its job at a takeover](bugs/a-refusal-barred-its-job.md)
- [Exchanged files showed as deleted after a takeover](bugs/an-exchange-was-recorded-twice.md)
- [A removed file was linked again after a takeover](bugs/a-removed-file-was-linked-again.md)
- [A successor sent a rename back a second time](bugs/a-successor-forgot-a-second-trys-target.md)
- [A thin disk stays full for a minute after a takeover](bugs/a-thin-disk-stays-full-after-a-takeover.md)
- [A bit that is flipped on the way slows a recovery](bugs/a-flipped-heartbeat-slows-a-recovery.md)
- [A job that reads its own file by sendfile is barred](bugs/sendfile-barred-its-job.md)
- [A file's handle is stale after another client has lost a lock in it](bugs/a-handle-is-stale-beside-a-lost-lock.md)
- [A takeover with many open files stopped every call for tens of seconds](bugs/a-takeover-of-many-files-was-slow.md)
- [A successor caught up on one directory, and not on those above it](bugs/a-successor-caught-up-on-one-directory-only.md)
- [A dead node's thread cleared a page that its successor had filled](bugs/a-dead-nodes-thread-cleared-a-page.md)
- [A full thin disk lost stores to space that was set aside](bugs/a-thin-disk-lost-stores-to-allocated-space.md)
- [Ganesha keeps a moved directory's old parent](bugs/ganesha-keeps-old-parents.md)
- [An NFS lookup fails while a link is pointed elsewhere](bugs/ganesha-reads-a-link-in-steps.md)
- [A rename in an overlay left its file stale for good](bugs/an-overlay-was-contradicted.md)
- [A call waited half a second for an absence that had ended](bugs/a-made-name-was-waited-out-as-absent.md)
- [On Linux 6.18, io_uring read the same bytes again and again](bugs/a-ring-read-on-from-its-start.md)
- [`process_vm_writev` into a shared mapping is lost](bugs/a-copy-into-a-mapping-was-lost.md)
- [A disk that was put back to a snapshot under a live node was destroyed](bugs/a-disk-was-put-back-under-a-live-node.md)
- [A fill waited ten seconds for a smaller size, which the kernel could not take until the fill had ended](bugs/a-fill-waited-for-a-size-that-waited-for-it.md)
- [A full thin disk that cannot flush stops recovery](bugs/a-full-disk-that-cannot-flush-stops-recovery.md)
- [A hole whose edge could not be written stopped every change of its file](bugs/a-hole-with-a-bad-edge-stops-its-file.md)
- [A hung controller held up calls that had nothing to do with it](bugs/a-hung-controller-held-up-bystanders.md)
- [An O_PATH descriptor does not keep a file that another node removes](bugs/a-path-descriptor-loses-a-file-removed-elsewhere.md)
- [The searches for holders of removed files starved a farm on one machine](bugs/searches-for-holders-starved-the-farm.md)
- [A bad sector in the place of the table's copy kept spares from being taken](bugs/an-unused-sector-kept-spares-from-being-taken.md)
- [The table of bad sectors and its copies share a block](bugs/the-table-and-its-copies-share-a-block.md)
- [A read from another volume into a shared mapping is lost](bugs/a-read-from-another-volume-was-lost.md)
- [A `rename` of one hard link onto another is refused to a caller who may not remove them](bugs/a-rename-between-two-links-can-be-refused.md)
- [A dead mount calls file handles stale](bugs/a-dead-mount-calls-handles-stale.md)
- [A program that another node has renamed keeps its old path in `/proc`](bugs/a-renamed-program-keeps-its-old-path.md)
- [A repair on a full thin disk left a volume that nobody could mount](bugs/a-repair-on-a-full-thin-disk-locked-the-volume.md)
- [A ring was taken for idle, or not seen, and its read or append was lost](bugs/a-ring-was-not-seen.md)
- [A job that got no processor held up a file for every node](bugs/a-starved-job-holds-up-a-file.md)
- [The read gate breaks a write lease, and fails the read](bugs/the-gate-breaks-a-write-lease.md)
- [A store past the end of a file enters it when its node extends it](bugs/a-store-past-the-end-entered-the-file.md)
- [A thread that runs over a second late undoes what its kernel has been told since](bugs/a-thread-that-runs-late-undoes-news.md)
- [A walk waited for the silent owner of a directory on its way](bugs/a-walk-waits-for-a-silent-owner.md)
- [A plain write by a busy io_uring was refused](bugs/a-write-by-a-busy-ring-is-refused.md)
- [A write waits for the fence of a silent reader](bugs/a-write-waits-for-a-silent-reader.md)
- [A writer woke after seconds, and raised the kernel's size unseen](bugs/a-writer-woke-and-raised-the-size-unseen.md)
- [One unwritable sector locked the volume for good](bugs/an-unwritable-sector-locked-the-volume.md)
- [An append went by the size from before another node's truncate](bugs/append-went-by-an-old-size.md)
- [Truncates through two names stopped a mapped file for ten seconds, and brought old bytes back](bugs/fill-waits-for-a-truncate-that-waits-for-it.md)
- [getcwd on a paused node shows a moved directory's old path](bugs/getcwd-on-a-paused-node-shows-the-old-path.md)
- [A killed program's extension reached mappings and `splice` late](bugs/killed-extension-is-announced-late.md)
- [A killed job waits behind another job's call](bugs/killed-job-waits-behind-anothers-call.md)
- [A node that was killed along with its watchdog never ended](bugs/killed-node-waited-for-its-own-reply.md)
- [A lease is believed after a pause that the clock did not see](bugs/lease-outlives-a-hidden-pause.md)
- [link said ENOENT of a file that has a name](bugs/link-misses-a-file-that-has-a-name.md)
- [A lock on a directory excludes only its own node](bugs/locks-on-directories-stay-on-one-node.md)
- [Waiters for a lock were overtaken](bugs/waiters-for-a-lock-were-overtaken.md)
- [A file's new owner was refused a change through an old descriptor](bugs/new-owner-cannot-set-an-acl.md)
- [Pages stayed behind a busy one while their node was silent](bugs/pages-stay-behind-a-busy-one.md)
- [A `read` straight into a shared mapping was lost](bugs/read-into-a-mapping-was-lost.md)
- [Reads gave zeros that nobody wrote, and `SEEK_END` sizes that never were](bugs/reads-gave-zeros-past-the-end.md)
- [A running program was kept from writers on its own node only](bugs/running-program-is-guarded-on-one-node.md)
- [A small `writev` of many segments was not atomic](bugs/scattered-write-is-torn.md)
- [A silent owner froze a directory that it had never seen](bugs/silent-owner-freezes-another-directory.md)
- [A store to a file's last page turned another node's synced write into zeros](bugs/stores-zeroed-a-synced-write.md)
- [`syncfs` returns with nothing durable](bugs/syncfs-makes-nothing-durable.md)
- [The last unmount of a loop device's mount waited for ever](bugs/the-last-unmount-waited-for-ever.md)
- [The kernel refuses a rename for two files that never existed together](bugs/the-kernel-refuses-a-rename-by-two-lookups.md)
- [The parent of a moved directory can be out of reach](bugs/the-parent-of-a-moved-directory-is-out-of-reach.md)
- [The simulated kernel failed about one seed in 4,000](bugs/the-simulated-kernel-still-fails-some-seeds.md)
- [A polled directory jams on a slow network](bugs/a-polled-directory-jams-on-a-slow-network.md)
- [Three dead keepers hold up locks that they never held](bugs/three-dead-keepers-stall-untouched-locks.md)
- [`torture` saw a recovery 31 s after it had ended](bugs/torture-saw-a-recovery-late.md)
- [A write that was on the wire lands after the fence, if the reservation goes too](bugs/write-on-the-wire-outlives-the-fence.md)

### Fixed

- [A write-back waited for a dead taker's deadlist](bugs/a-write-back-waited-for-a-dead-takers-deadlist.md)
- [The last of three dead neighbours was asked late](bugs/the-last-of-three-dead-neighbours-was-asked-late.md)
- [A node's own long work cost it its place](bugs/long-work-cost-a-node-its-place.md)
- [A sweep that changed nothing put a job at risk](bugs/a-sweep-put-a-job-at-risk.md)
- [A busy spell disarmed the detours](bugs/a-busy-spell-disarmed-the-detours.md)
- [In overload, patience depended on who judged](bugs/patience-depended-on-who-judged.md)
- [On a slow LIO, healthy nodes ended each other's sessions](bugs/healthy-nodes-struck-each-other-on-lio.md)
- [A node whose turns came 0.6 s apart never beat again](bugs/a-slow-node-never-beat-again.md)
- [A node's own stall cost it its path, and then its place](bugs/a-stall-cost-a-node-its-path.md)
- [A request that had to wait was refused, and asked again at once](bugs/a-refused-request-asked-again-for-ever.md)
- [The row of a creator that was silent at the wrong moment stayed for good](bugs/a-silent-creators-row-stayed-for-good.md)
- [A short write passed for a whole one](bugs/a-short-write-passed-for-a-whole-one.md)
- [A reset hung LIO of Linux 6.1](bugs/a-reset-hung-lio.md)
- [A rename gave up its turn during an outage, and said `ESTALE`](bugs/a-rename-gave-up-its-turn-in-an-outage.md)
- [A creator's late answer could give readers a stale inode](bugs/a-late-answer-of-a-creator-gave-a-stale-inode.md)
- [A hot directory waited for its owner's disk, and kept losing its owner](bugs/a-hot-directory-waited-for-its-owners-disk.md)
- [A dead reader's row hid a file's creator, and synced data was lost](bugs/a-dead-readers-row-hid-a-files-creator.md)
- [A dead node of 0.2.0 barred every mount on LIO](bugs/a-dead-old-node-barred-every-mount-on-lio.md)
- [A node's backlog fed itself](bugs/a-backlog-fed-itself.md)
- [Records of unreadable files blocked the trash](bugs/unreadable-records-blocked-the-trash.md)
- [One cut link made every bystander a suspect](bugs/one-cut-link-made-every-bystander-a-suspect.md)
- [A vetoed folder crashed Samba](bugs/a-vetoed-folder-crashed-samba.md)
- [The trash used up the quotas](bugs/the-trash-used-up-the-quotas.md)
- [The sweep waited for the room that only it could make](bugs/the-sweep-waited-for-its-own-room.md)
- [The Debian package lacked its trigger](bugs/the-package-lacked-its-trigger.md)
- [The manual's restore of a damaged file did nothing](bugs/the-manuals-restore-did-nothing.md)
- [Bytes that `sendfile` had sent turned into zeros](bugs/sent-bytes-turned-into-zeros.md)
- [Over SMB, every file dated from 1970](bugs/samba-showed-wrong-times.md)
- [Ganesha left a read unanswered](bugs/ganesha-left-a-read-unanswered.md)
- [An SMB delete took a later render](bugs/an-smb-delete-took-a-later-render.md)
- [A save over SMB lost both versions](bugs/a-save-over-smb-lost-both-versions.md)
- [A save over SMB read back the old version](bugs/a-save-over-smb-read-back-the-old-version.md)
- [A workstation's lock did not keep jobs out](bugs/a-workstations-lock-missed-jobs.md)
- [The node knew only the mount that it had made](bugs/mounts-of-containers-were-not-found.md)
- [Everybody waited for a whole sweep](bugs/everybody-waited-for-a-whole-sweep.md)
- [A call's work and memory grew faster than its job](bugs/work-grew-faster-than-its-job.md)
- [A job's open file was freed while the trash stayed](bugs/an-open-file-went-before-the-trash.md)
- [Garbage took a job's open file along](bugs/garbage-took-an-open-file.md)
- [Scratch files emptied the trash of a thin disk](bugs/scratch-files-emptied-the-trash-of-a-thin-disk.md)
- [Deep trees broke the operator's tools](bugs/deep-trees-broke-the-operators-tools.md)
- [An upgrade forgot some of the jobs that the old node had barred](bugs/an-upgrade-forgot-barred-jobs.md)
- [An estimate emptied the trash](bugs/an-estimate-emptied-the-trash.md)
- [A waiter for a lock lost its place at a takeover](bugs/a-waiter-lost-its-place-at-a-takeover.md)
- [A node's slow exit passed for a crash](bugs/a-slow-exit-passed-for-a-crash.md)
- [A running program got another build's bytes](bugs/a-running-program-got-another-builds-bytes.md)
- [The rename of a directory said `ESTALE` at a takeover](bugs/a-resumed-rename-was-sent-back.md)
- [A rename that met a takeover waited for its own lock](bugs/a-resumed-rename-waited-for-its-own-lock.md)
- [A file that was being replaced was absent on a gateway](bugs/a-replaced-file-was-absent-on-a-gateway.md)
- [A repair left an inner quota outside the trash and the quota around it](bugs/a-repair-left-an-inner-quota-outside.md)
- [A repair hid the trash](bugs/a-repair-hid-the-trash.md)
- [A repair filled the ledgers, and the first create hung](bugs/a-repair-filled-the-ledgers.md)
- [A reload freed files that were only held](bugs/a-reload-freed-files-that-were-only-held.md)
- [A reload failed the reads of a growing log](bugs/a-reload-failed-reads-of-a-growing-log.md)
- [A pause killed a job for its own change of a file](bugs/a-pause-killed-a-job-for-its-own-change.md)
- [A node that got no group of fanotify served without its read gate](bugs/a-node-served-without-its-read-gate.md)
- [A mount with `--rejoin` did not outlive troubles that pass](bugs/a-mount-did-not-outlive-what-passes.md)
- [A change that had landed was made again, or judged again](bugs/a-landed-change-was-judged-again.md)
- [A job wrote into a program that had been started during a takeover](bugs/a-job-wrote-into-a-program-started-during-a-takeover.md)
- [A full queue turned heartbeats away](bugs/a-full-queue-turned-heartbeats-away.md)
- [With two controllers, a full link saved nothing](bugs/a-full-link-saved-nothing.md)
- [A full ledger never saw its spared files](bugs/a-full-ledger-never-saw-its-spared-files.md)
- [A file had two NFS handles](bugs/a-file-had-two-nfs-handles.md)
- [An SMB listing ended early](bugs/an-smb-listing-ended-early.md)
- [Over SMB, a linked directory hid that two files are one](bugs/a-linked-directory-hides-that-two-files-are-one.md)
- [A time that lay ahead hid changes over NFS](bugs/a-time-ahead-hid-changes-over-nfs.md)
- [A look into `/proc` that failed passed for an answer](bugs/a-failed-look-passed-for-an-answer.md)
- [A shortage passed for a mount that is out of reach](bugs/a-shortage-passed-for-a-mount-out-of-reach.md)
- [A disabled portal hid a missing secret](bugs/a-disabled-portal-hid-a-missing-secret.md)
- [A list that was cut short proved a fence](bugs/a-cut-list-proved-a-fence.md)
- [A kill undid changes of names that had been confirmed](bugs/a-confirmation-left-out-names.md)
- [A command returned before its setting held](bugs/a-command-returned-before-its-setting-held.md)
- [A call on a moved directory's descriptor said `ESTALE`](bugs/a-call-by-descriptor-was-sent-back.md)
- [A wrong clock showed private files](bugs/a-wrong-clock-showed-private-files.md)
- [A mapping passed its quota without bound](bugs/a-mapping-passed-its-quota.md)
- [A wrong clock restores an older version](bugs/a-wrong-clock-restores-an-older-version.md)
- [The metrics showed the paths of quotas](bugs/the-metrics-showed-paths.md)
- [Samba could not delete a link or a resource fork](bugs/samba-could-not-delete-a-link.md)
- [NFS clients read zeros](bugs/nfs-clients-read-zeros.md)
- [A failed job passed for one that had ended with 0](bugs/a-failed-job-passed-for-one-that-had-succeeded.md)
- [An allocation said EIO at a takeover, though nobody else had touched its file](bugs/an-allocation-was-left-in-doubt.md)
- [A change of a job's own name says EIO at a takeover on a full volume](bugs/a-name-is-in-doubt-on-a-full-volume.md)
- [A change that was under way at a takeover failed its job](bugs/a-change-under-way-failed-its-job.md)
- [After a kill in a directory's rename, `..` led to its old parent](bugs/a-half-made-rename-left-the-old-parent.md)
- [A killed mover left a directory its old parent for good](bugs/a-killed-mover-left-the-old-parent.md)
- [Before Linux 6.9, a kill could leave a gap in a job's output](bugs/a-just-read-write-left-a-gap.md)
- [The first write of many segments after a takeover was torn](bugs/a-write-was-torn-after-a-takeover.md)
- [A page became dirty after its last close](bugs/a-page-became-dirty-after-its-last-close.md)
- [A copy into a mapping was lost across an upgrade](bugs/a-copy-was-lost-across-an-upgrade.md)
- [On Linux 6.12, a write outlasted the kill of its node](bugs/a-killed-nodes-write-hung-on-linux-6-12.md)
- [`chown(-1, -1)` left a program's set-ID bits](bugs/a-chown-of-nothing-kept-the-set-id-bits.md)
- [An `fcntl` lock stayed after its job, whose descriptor had been closed during the wait](bugs/a-lock-outlived-a-close-during-its-wait.md)
- [`torture` stopped its own clients, and blamed the file system](bugs/torture-stopped-its-own-clients.md)
- [A confirmed write used up the report of an earlier loss](bugs/a-confirmed-write-used-up-the-report-of-a-loss.md)
- [A user who listened at another address stopped root's mount](bugs/a-listener-at-another-address-stopped-a-mount.md)
- [The close of a direct descriptor of io_uring confirmed nothing](bugs/a-rings-close-confirmed-nothing.md)
- [A seek on a node that was leaving found an end at 2^62](bugs/a-seek-found-the-hidden-end.md)
- [An ordinary user's mount went by an old mode](bugs/a-users-mount-goes-by-an-old-mode.md)
- [`RWF_APPEND` overwrote another node's appends, or left a hole](bugs/append-by-flag-overwrote-appends.md)
- [The node's own `syncfs` made `umount` say `EBUSY`](bugs/own-syncfs-made-umount-fail.md)
- [A raise of a size that was dropped half way kept the file's lock for good](bugs/a-raise-that-was-dropped-kept-its-lock.md)
- [A file's only writer was barred in an append that comes in pieces](bugs/a-lone-appender-is-barred.md)
- [An old loss failed calls that did not depend on it](bugs/an-old-loss-failed-later-calls.md)
- [A repair gave a user another's bytes](bugs/a-repair-gave-a-user-anothers-bytes.md)
- [The table of bad sectors had no copy](bugs/the-table-of-bad-sectors-had-no-copy.md)
- [Pages that end in their own CRC32C look alike](bugs/pages-with-their-own-sums-look-alike.md)
- [A fenced node answered an unlock](bugs/a-fenced-node-answered-an-unlock.md)
- [A job went on without the lock or the stores that it had inherited](bugs/a-job-outlived-an-inherited-lock.md)
- [A barred script's `su` went on without the lock](bugs/a-barred-scripts-su-went-on.md)
- [Five false failures and answers at a takeover](bugs/false-failures-at-a-takeover.md)
- [A job was barred for a lock that it had let go](bugs/a-released-lock-barred-its-job.md)
- [A node that had just stopped read around its own write](bugs/a-stopped-node-read-around-its-own-write.md)
- [A punch stored a garbled read, and gave it a checksum](bugs/a-punch-stored-a-garbled-read.md)
- [A repair dropped a file's checksums, and showed another file's bytes](bugs/a-repair-dropped-every-sum-of-a-file.md)
- [A thin disk stayed full for a minute after a fence](bugs/a-thin-disk-stayed-full-after-a-fence.md)
- [A full thin disk raised no alert, and other faults of the operator's tools](bugs/small-faults-of-the-tools.md)
- [A report of `fsck` left out files to restore, and named deleted ones](bugs/a-report-named-the-wrong-files.md)
- [A commit that the array had lost passed for one that was never sent](bugs/a-lost-commit-passed-for-one-never-sent.md)
- [One damaged block, or a killed `check-disk`, locked the operator out](bugs/tools-locked-the-operator-out.md)
- [A scrub hung on bad sectors, and named only three](bugs/a-scrub-hung-on-bad-sectors.md)
- [A scrub held a sound, busy file for seconds](bugs/a-scrub-held-a-busy-file.md)
- [`features enable` stranded a mount that was without its node](bugs/features-stranded-an-absent-mount.md)
- [A scrub said "no damage was found" of what it had never looked at](bugs/a-scrub-called-damage-sound.md)
- [A 32-bit program's call was taken for another, and its read or append was lost](bugs/a-32-bit-call-was-taken-for-another.md)
- [A hand-over stood for ten seconds, and was refused](bugs/a-hand-over-stood-for-ten-seconds.md)
- [A successor that was fenced while it took over did not end](bugs/a-fenced-successor-did-not-end.md)
- [Before Linux 6.9 a takeover failed reads, and kept killed jobs waiting](bugs/old-kernels-lost-requests-in-a-takeover.md)
- [A successor served a disk that had been put back to a snapshot](bugs/a-successor-served-a-disk-that-was-put-back.md)
- [The watchdog's weight slowed a farm on one machine by a third](bugs/the-watchdogs-weight-slowed-the-farm.md)
- [Mounting a snapshot of the disk doomed the original's nodes](bugs/a-backup-doomed-the-originals-nodes.md)
- [A lone node that was stopped in its reload got no successor](bugs/a-lone-node-was-stopped-in-its-reload.md)
- [A lone node lost its locks when it was taken over under another name](bugs/a-lone-node-lost-its-locks-under-a-new-name.md)
- [A successor kept an address that its machine had lost](bugs/a-successor-kept-its-old-address.md)
- [A terminal that nobody read stopped a mount](bugs/an-unread-terminal-stopped-a-mount.md)
- [A mount refused shared mappings after going back to 0.2.0](bugs/going-back-refused-mappings.md)
- [The watchdog left a new inode blank, and a walk said EACCES](bugs/the-watchdog-left-a-new-inode-blank.md)
- [A successor or a waiting call missed what only memory had](bugs/what-a-successor-did-not-know.md)
- [An early fence failed jobs that a plain mount would have kept](bugs/an-early-fence-cost-jobs.md)
- [A successor gave up over what would have passed](bugs/a-successor-gave-up-too-soon.md)
- [A read error at a takeover ended the mount](bugs/a-read-error-at-a-takeover-ended-the-mount.md)
- [A reload of all nodes lost the locks of the last](bugs/a-reload-of-all-lost-locks.md)
- [A node's new process forgot for whom it was sparing deleted files](bugs/a-new-process-forgot-whom-it-spared-for.md)
- [Every successor panicked over a descriptor that it was to discard](bugs/every-successor-panicked.md)
- [A leaving node never finished unregistering](bugs/a-leaving-node-did-not-unregister.md)
- [For a minute after a fence, deleting made no room under a quota](bugs/a-quota-stayed-full-after-a-fence.md)
- [A restore to a new path left a living directory's files in silence](bugs/a-restore-to-a-new-path-was-silent.md)
- [The margin stayed lent for good](bugs/the-margin-stayed-lent.md)
- [The simulator took a rename onto its own name for a change](bugs/the-simulator-took-a-rename-to-itself-for-a-change.md)
- [A quota stayed full for a minute after an upgrade](bugs/a-quota-stayed-full-after-an-upgrade.md)
- [A full quota freed a file that a program held](bugs/a-full-quota-freed-a-held-file.md)
- [A damaged quota file deleted for good](bugs/a-damaged-quota-file-deleted-for-good.md)
- [A disabled trash came back](bugs/a-disabled-trash-came-back.md)
- [A full volume had no trash](bugs/a-full-volume-had-no-trash.md)
- [A hard link kept a file out of the trash](bugs/a-hard-link-kept-a-file-out-of-the-trash.md)
- [A public directory got private files](bugs/a-public-directory-got-private-files.md)
- [A read error left a subtree without its quota](bugs/a-read-error-left-a-subtree-without-its-quota.md)
- [A restore ignored search rights](bugs/a-restore-ignored-search-rights.md)
- [A restore left files out](bugs/a-restore-left-files-out.md)
- [A restore linked an immutable file](bugs/a-restore-linked-an-immutable-file.md)
- [A second restore kept the directory's time](bugs/a-second-restore-kept-the-directorys-time.md)
- [A silent node lifted a limit](bugs/a-silent-node-lifted-a-limit.md)
- [A thin disk emptied the trash](bugs/a-thin-disk-emptied-the-trash.md)
- [A tmpfile missed its quota](bugs/a-tmpfile-missed-its-quota.md)
- [A trash below a shared directory lost its path](bugs/a-trash-below-a-shared-directory-lost-its-path.md)
- [A withdrawn link gave away a private file](bugs/a-withdrawn-link-gave-away-a-private-file.md)
- [A wrong clock emptied the trash](bugs/a-wrong-clock-emptied-the-trash.md)
- [An empty tree said EDQUOT](bugs/an-empty-tree-said-edquot.md)
- [An interrupted restore was stuck](bugs/an-interrupted-restore-was-stuck.md)
- [Frequent saves were never kept](bugs/frequent-saves-were-never-kept.md)
- [Renames failed while a tree was counted](bugs/renames-failed-while-a-tree-was-counted.md)
- [Small files were charged wrongly](bugs/small-files-were-charged-wrongly.md)
- [Unrelated directories blocked restores](bugs/unrelated-directories-blocked-restores.md)
- [A change showed on another node before it showed on its own](bugs/a-change-showed-elsewhere-before-at-home.md)
- [Writes that went backwards took gigabytes](bugs/backward-writes-took-gigabytes.md)
- [One file held up all of a node's reads](bugs/one-file-held-up-all-reads.md)
- [A mapping kept a write that the disk had refused](bugs/a-mapping-kept-a-refused-write.md)
- [A fenced node answered `statfs`](bugs/a-fenced-node-answered-statfs.md)
- [A file handle was stale though its file existed](bugs/file-handles-do-not-last.md)
- [Two tests fail on Linux 6.18](bugs/two-tests-fail-on-linux-6-18.md)
- [A burst of writes kept a node's heartbeat from a flaky disk](bugs/a-burst-kept-heartbeats-from-a-flaky-disk.md)
- [A burst of new files outran the reserve on a thin disk](bugs/a-burst-outruns-the-reserve.md)
- [A part of an `RWF_APPEND` whose buffer changes is written twice](bugs/a-changed-append-by-flag-is-written-twice.md)
- [On Linux 6.1, a ring's direct writes at offset -1 overwrote each other](bugs/a-rings-direct-writes-overwrote-each-other.md)
- [An append and a page fault stopped each other](bugs/an-append-and-a-fault-stopped-each-other.md)
- [A punch and a page fault stopped each other](bugs/a-punch-and-a-fault-stopped-each-other.md)
- [An unlock confirmed a lost copy](bugs/an-unlock-confirmed-a-lost-copy.md)
- [A store broke its own program's write lease](bugs/a-store-broke-its-own-lease.md)
- [Closes of a mapped file stalled its node](bugs/closes-of-a-mapped-file-stalled-the-node.md)
- [Idle mappings hid a lost copy](bugs/idle-mappings-crowded-out-the-witnesses.md)
- [Large and asynchronous copies lost their witnesses](bugs/large-and-asynchronous-copies-lost-their-witnesses.md)
- [A check found no room to replay](bugs/a-check-found-no-room-to-replay.md)
- [A `chown` gave up telling another node while the disk stalled](bugs/a-chown-gave-up-in-a-long-stall.md)
- [A ring that another thread closed hid an append](bugs/a-closed-ring-hid-an-append.md)
- [A COMMIT confirmed lost writes](bugs/a-commit-confirmed-lost-writes.md)
- [A mounted copy of the disk joined the original's nodes](bugs/a-copy-of-the-disk-joined-the-original.md)
- [An overlay's copy-up dropped `trusted.*` attributes](bugs/a-copy-up-dropped-trusted-attributes.md)
- [A crash took back space that had been set aside](bugs/a-crash-took-back-space-set-aside.md)
- [A crash undid a hole under a later write](bugs/a-crash-undid-a-hole-under-a-later-write.md)
- [Deleting from an idle node did not end `ENOSPC` on a full thin disk](bugs/a-deleter-never-knew-that-the-disk-was-full.md)
- [A directory that was entered during its move kept its old place for good](bugs/a-directory-entered-during-its-move-kept-its-old-place.md)
- [The rename of a directory waited for nodes that had never touched it](bugs/a-directory-rename-waits-for-every-node.md)
- [A directory was found under its old name after the rename had returned](bugs/a-directory-was-found-under-its-old-name.md)
- [The `fsync` of a directory says `EIO` for another file's lost write](bugs/a-directorys-fsync-reports-another-files-loss.md)
- [A node that waited for a held write of its own recovered nobody](bugs/a-draining-guardian-recovered-nobody.md)
- [A fence missed a write that its victim was draining](bugs/a-fence-missed-a-write-that-its-victim-was-draining.md)
- [A node that knew of its fence did not stop until it had the disk back](bugs/a-fenced-node-waited-for-the-disk-to-stop.md)
- [A fenced node could not hear of its fence](bugs/a-fenced-node-could-not-hear-of-its-fence.md)
- [A fenced node's counters showed under its fencer's address](bugs/a-fenced-nodes-counters-moved-to-its-fencer.md)
- [A file handle from another mount opened another file](bugs/a-file-handle-opened-another-file.md)
- [A node aborted when it could not write its log](bugs/a-full-log-aborted-every-node.md)
- [A thin disk that filled stopped every node](bugs/a-full-thin-disk-stopped-every-node.md)
- [A garbled read made a repair say that the volume was mounted](bugs/a-garbled-heartbeat-was-taken-for-a-live-node.md)
- [Hiding a paused node's old ends killed appenders on a healthy one](bugs/a-hidden-end-killed-appenders.md)
- [A job could keep the priority that it was lent](bugs/a-job-kept-a-lent-priority.md)
- [A job stood still in a moved directory, or got ESTALE for its own files](bugs/a-job-stood-still-in-a-moved-directory.md)
- [A killed program's change reached its own kernel late](bugs/a-killed-change-reaches-its-own-kernel-late.md)
- [Other nodes never heard of an extension whose call was killed](bugs/a-killed-extension-was-never-announced.md)
- [A reload beside older nodes stalled a shared log for 15 s](bugs/a-reload-stalled-a-shared-log.md)
- [A killed job waited behind its node's own walk](bugs/a-killed-job-waited-behind-its-nodes-walk.md)
- [After a killed rename of a directory, calls on its new name said ESTALE](bugs/a-killed-rename-made-lookups-say-estale.md)
- [A late lookup moved a directory back to its old name](bugs/a-late-lookup-moved-a-directory-back.md)
- [A lookup that was answered late left a directory in the wrong place](bugs/a-late-lookup-undid-a-move.md)
- [A `mkfs` that was late destroyed a mounted volume](bugs/a-late-mkfs-destroyed-a-mounted-volume.md)
- [A late notification gave a file that had been cut its old size again](bugs/a-late-notification-raised-a-size-again.md)
- [Writes that had returned were lost when a thin disk filled](bugs/a-leave-fails-on-a-full-thin-disk.md)
- [A node that left gave up on a slow disk, and lost a file](bugs/a-leave-gave-up-on-a-slow-disk.md)
- [A ledger that could not be adopted hung a full volume](bugs/a-ledger-that-could-not-be-adopted-hung-a-full-volume.md)
- [A living directory said ENOENT to everything on one node](bugs/a-living-directory-said-enoent.md)
- [A long extended attribute is refused on a volume that has room](bugs/a-long-attribute-says-enospc.md)
- [A lookup overtook a file's new owner on his way into the kernel](bugs/a-lookup-overtook-a-new-owner.md)
- [`tar --sparse` archived zeros for a file that had just been filled through a mapping](bugs/a-mapped-file-passed-for-one-hole.md)
- [A `flock` that only a mapping kept outlived its job](bugs/a-mappings-flock-outlived-its-job.md)
- [A mount finds no room to replay where `fsck` does](bugs/a-mount-finds-no-room-to-replay.md)
- [In a directory that another node had moved, `..` and getcwd led to the old place](bugs/a-moved-working-directory-kept-its-old-place.md)
- [A new guardian waited all over again for a node whose fence had begun](bugs/a-new-guardian-waited-all-over-again.md)
- [A new volume shut out earlier releases](bugs/a-new-volume-shut-out-earlier-releases.md)
- [A node gave up following a directory whose new parent was moved too](bugs/a-node-gave-up-following-a-directory.md)
- [A node hung as it left, and others with it](bugs/a-node-hung-as-it-left.md)
- [A node that was leaving unmounted its successor](bugs/a-node-unmounted-its-successor.md)
- [A probe found a closed file still locked, on a local file system](bugs/a-probe-found-a-closed-file-still-locked.md)
- [A read showed a write without the store that had come before it](bugs/a-read-showed-a-write-without-an-earlier-store.md)
- [A reader kept the old end of a file that had been shortened](bugs/a-reader-kept-the-old-end.md)
- [A reader's mappings filled its node's memory](bugs/a-readers-mappings-filled-the-node.md)
- [A reboot of an LIO target stopped every node until `fsck`](bugs/a-reboot-of-lio-stopped-every-node.md)
- [A stranger's refused `chown` removes a file's capabilities](bugs/a-refused-chown-removes-capabilities.md)
- [A refused `fallocate` of a small file did not count as finding the disk full](bugs/a-refused-fallocate-did-not-count-as-a-full-disk.md)
- [A rename that was refused twice left its thread a directory without a path](bugs/a-refused-rename-left-its-thread-a-private-inode.md)
- [A refused reset kept a node off a controller that had come back](bugs/a-refused-reset-kept-a-node-off-a-controller.md)
- [A refused store moved an immutable file's times](bugs/a-refused-store-moved-the-times.md)
- [A write that a full thin disk refused had overwritten old bytes](bugs/a-refused-write-had-overwritten-bytes.md)
- [A remount found its port taken](bugs/a-remount-found-its-port-taken.md)
- [A remount lifted what it did not name](bugs/a-remount-lifted-what-it-did-not-name.md)
- [An open FIFO or directory that another node has removed shows old attributes](bugs/a-removed-fifo-shows-old-attributes.md)
- [An open directory that had been removed said `ESTALE`](bugs/a-removed-open-directory-said-estale.md)
- [Renaming a directory to its own name said `ESTALE`](bugs/a-rename-to-its-own-name-said-estale.md)
- [A rename was sent back for a file that an earlier call had looked at](bugs/a-rename-was-sent-back-for-an-earlier-calls-file.md)
- [A restore from the trash waited for the deaths to end](bugs/a-restore-waited-for-the-deaths-to-end.md)
- [A repair fenced nodes that had just mounted](bugs/a-repair-fenced-nodes-that-had-just-mounted.md)
- [A repair named only a hundred files](bugs/a-repair-named-a-hundred-files.md)
- [A repair went by the superblock of a former volume](bugs/a-repair-went-by-a-former-volumes-superblock.md)
- [After a restart on a full thin disk, every change hung for good](bugs/a-restart-on-a-full-thin-disk-hung.md)
- [A truncate by io_uring beside an `mmap` hung the file on every node](bugs/a-rings-truncate-waited-for-a-mapping.md)
- [A seal inside a volume bound every node](bugs/a-seal-bound-every-node.md)
- [A second mount on one directory succeeded](bugs/a-second-mount-said-yes.md)
- [A seed of the simulator did not repeat](bugs/a-seed-did-not-repeat.md)
- [After a short cut from the disk, one file stopped for 30 s on all nodes](bugs/a-short-cut-from-the-disk-stops-a-file-for-30-s.md)
- [A short pool forced a checkpoint, though the volume had room](bugs/a-short-pool-forced-a-checkpoint.md)
- [A node that was dead, paused, cut off or gone served old bytes](bugs/a-silent-nodes-pages-stayed.md)
- [A size was raised under a seek](bugs/a-size-was-raised-under-a-seek.md)
- [A thread that slept in the middle of lowering a size erased a later store](bugs/a-sleeping-truncator-erased-a-store.md)
- [On a slow node `..` led to a moved directory's old parent](bugs/a-slow-node-follows-a-moved-directory-late.md)
- [A low `--unmap-rate` kept a thin disk full after everything was deleted](bugs/a-slow-round-of-unmapping-kept-a-disk-full.md)
- [A small punch said ENOSPC on a full disk](bugs/a-small-punch-said-enospc.md)
- [A simulated call returned after its node had been killed](bugs/a-simulated-call-outlived-its-node.md)
- [A stale directory handle hung](bugs/a-stale-directory-handle-hung.md)
- [A stall kept a test from ever finding the root cached](bugs/a-stall-kept-a-test-from-ever-finding-the-root-cached.md)
- [A load driver that had stalled took the others for dead](bugs/a-stalled-load-driver-took-the-others-for-dead.md)
- [A path in standby kept its draining key](bugs/a-standby-path-kept-its-draining-key.md)
- [A `stat` beside an extending truncate showed a size of long ago](bugs/a-stat-beside-a-truncate-showed-an-old-size.md)
- [A `stat` through a moved directory and its child said `ESTALE`](bugs/a-stat-through-two-moved-directories-said-estale.md)
- [A suspicion between two rounds made a volume with room say `ENOSPC`](bugs/a-suspicion-between-two-rounds-said-enospc.md)
- [A test killed a job that was already exiting](bugs/a-test-killed-a-job-that-was-already-exiting.md)
- [A test demanded a write that the disk had dropped](bugs/a-test-demanded-a-write-that-the-disk-had-dropped.md)
- [A test held the page that its job needed](bugs/a-test-held-the-page-that-its-job-needed.md)
- [A test stopped the owner of the root directory, and waited for it](bugs/a-test-stopped-the-owner-of-the-root.md)
- [A test waited for a node whose mount another namespace held](bugs/a-test-waited-for-a-mount-that-a-stranger-held.md)
- [A truncate left a capability that another node had set](bugs/a-truncate-left-a-capability.md)
- [A watch went deaf once the kernel had forgotten the directory above it](bugs/a-watch-went-deaf-when-its-parent-was-forgotten.md)
- [A node without root's capabilities took over a mount for all users](bugs/a-weak-successor-served-everyone.md)
- [The write-back of an earlier store erases a file's capabilities](bugs/a-write-back-erases-later-capabilities.md)
- [The write-back of an earlier store undid `utimes`](bugs/a-write-back-undid-utimes.md)
- [A write to a program was not durable for as long as another node was silent](bugs/a-write-to-a-program-waited-for-a-silent-node.md)
- [A write was taken for the rest of a short one, and dropped](bugs/a-write-was-taken-for-the-rest-of-a-short-one.md)
- [A request for an advisory lock waited for a dead node whose fence could not be recorded](bugs/advisory-lock-waits-for-an-unrecoverable-node.md)
- [A write at the end of a short append of many segments is dropped](bugs/an-append-after-a-short-one-is-dropped.md)
- [An append's buffer kept a node from leaving](bugs/an-appends-buffer-kept-a-node-from-leaving.md)
- [The benchmark's audit read a file that another machine was still writing](bugs/an-audit-read-a-file-that-was-being-written.md)
- [A program that had ended gave `ETXTBSY` to a writer who used another of its names](bugs/an-ended-program-said-etxtbsy.md)
- [An abandoned read-ahead kept an ended program "running", and a killed writer "writing"](bugs/an-abandoned-read-ahead-said-etxtbsy.md)
- [A read that had long ended was made again, over synced stores](bugs/an-ended-read-was-made-again.md)
- [An exchange of two directories returned before both had their paths on another node](bugs/an-exchange-returned-before-a-path-was-back.md)
- [An interrupted growth hid the only copy of the superblock](bugs/an-interrupted-growth-hid-the-only-copy.md)
- [A sticky bit that another node had cleared still refused `fsetxattr`](bugs/an-old-sticky-bit-refused-an-attribute.md)
- [An open file was judged by its old mode, in a stall](bugs/an-open-file-was-judged-by-its-old-mode.md)
- [An outage made a passing read error count as a lasting one](bugs/an-outage-made-a-read-error-last.md)
- [An overlay refused a user](bugs/an-overlay-refused-a-user.md)
- [A hard link in an overlay was stale for good](bugs/an-overlays-link-was-stale-for-good.md)
- [An overlay went by old attributes](bugs/an-overlay-went-by-old-attributes.md)
- [A rootless container's user was refused his own files](bugs/a-rootless-containers-user-was-refused.md)
- [A read into an overlay's mapping was lost](bugs/an-overlays-mapping-was-not-seen.md)
- [An unfinished hole could keep its blocks for good](bugs/an-unfinished-hole-kept-its-blocks.md)
- [One ring that could not be read hid a program's others](bugs/an-unreadable-ring-hid-the-others.md)
- [In a rolling upgrade, a `chown` or an `open` waited for an older node for ever](bugs/an-upgraded-node-asked-an-older-one-for-ever.md)
- [Asynchronous direct writes made a node hold gigabytes](bugs/async-writes-fill-a-nodes-memory.md)
- [A caller from outside the node's container is refused what its groups allow](bugs/caller-from-outside-has-no-groups.md)
- [Calls waited for a silent node that had owned the directory long ago](bugs/calls-wait-for-a-former-owner.md)
- [A change waited for a dead owner that could not be recovered](bugs/change-waits-for-an-unrecoverable-owner.md)
- [Overwrites or a large `rm` hung a node for good on a full thin disk](bugs/commits-spent-the-reserve-of-a-full-thin-disk.md)
- [A crash could leave a hole half punched](bugs/crash-leaves-a-punch-half-done.md)
- [A create and a write waited for each other](bugs/create-and-write-deadlocked.md)
- [open(O_CREAT) said ENOENT in a directory that exists](bugs/create-said-enoent.md)
- [Ctrl-C of `allmend up` left a node that was mounted by hand without its disk](bugs/ctrl-c-left-a-node-without-its-disk.md)
- [A cut between two other nodes held up `unlink` in a node's own directory](bugs/cut-between-others-holds-up-own-files.md)
- [A failed asynchronous write cut off another node's appends](bugs/failed-aio-truncated-appends.md)
- [A call that had failed with its mount took effect afterwards](bugs/failed-call-of-a-dead-node-can-land-late.md)
- [A fenced node overwrote synced data when the array gave it its key back](bugs/fenced-node-writes-with-its-old-key.md)
- [A `flock` outlived its last close](bugs/flock-outlived-its-close.md)
- [`fsck` took a snapshot for mounted](bugs/fsck-took-a-snapshot-for-mounted.md)
- [Ganesha kept files open](bugs/ganesha-kept-files-open.md)
- [A garbled read made a sound volume count as damaged](bugs/garbled-read-counts-as-damage.md)
- [A rename gave up on a node that was still following it](bugs/a-rename-gave-up-on-a-node-that-was-following.md)
- [`allmend grow` fenced nodes that had been given longer](bugs/grow-fenced-paused-nodes.md)
- [An interrupted repair did not say what it had removed](bugs/interrupted-repair-hides-loss.md)
- [Space set aside past a file's size could not always be written](bugs/keep-size-space-says-enospc.md)
- [The kernel allowed some calls without asking the node](bugs/kernel-allows-without-asking.md)
- [A killed call took effect after its process had been reaped](bugs/killed-call-took-effect-late.md)
- [A killed caller waited for a silent owner](bugs/killed-caller-waits-for-a-silent-owner.md)
- [A killed `chmod` of a directory stopped its node](bugs/killed-chmod-stopped-its-node.md)
- [A killed job's `flock` stayed for as long as its call ran on](bugs/killed-jobs-flock-stayed.md)
- [A job that had only read could not end without the disk](bugs/a-reader-could-not-end.md)
- [A cut kept a killed job through an outage](bugs/a-cut-kept-a-killed-job-through-an-outage.md)
- [An upgrade came before its supervisor listened](bugs/an-upgrade-came-before-its-supervisor-listened.md)
- [A killed writer hung behind a read-ahead while the disk was away](bugs/killed-writer-hangs-behind-a-read-ahead.md)
- [A node that lost its last registration stopped, and said that it had been fenced](bugs/last-registration-is-taken-for-a-fence.md)
- [Files that are opened just as they lose their names stop all deleting on a node](bugs/late-opens-stop-deleting.md)
- [A node does not leave while a job follows a log by `sendfile`](bugs/leaving-hangs-beside-a-followed-log.md)
- [A node that left lost stores to mappings, and exited with 0](bugs/leaving-lost-stores.md)
- [A node that left uncovered its mount point to running jobs](bugs/leaving-uncovers-the-bare-directory.md)
- [On LIO, a fenced node's write landed after the fence](bugs/lio-preempts-without-waiting.md)
- [An I/O error of LIO was retried for ever](bugs/an-io-error-of-lio-was-retried-for-ever.md)
- [A failed flush was repeated without its write](bugs/a-failed-flush-was-repeated-without-its-write.md)
- [LIO confirmed a write that its storage had failed](bugs/lio-confirmed-a-failed-write.md)
- [The operator's files were misread](bugs/the-operators-files-were-misread.md)
- [Failovers cost the reservation](bugs/failovers-cost-the-reservation.md)
- [A successor joined after 10 s, though no member had answered](bugs/a-successor-joined-after-a-timeout.md)
- [A cut of milliseconds got a joining node evicted](bugs/a-lost-first-packet-evicted-a-newcomer.md)
- [A starved machine held up the farm](bugs/a-starved-machine-held-up-the-farm.md)
- [A full network was taken for a split](bugs/a-full-network-was-taken-for-a-split.md)
- [A machine that had stalled before was fenced early](bugs/a-shaky-machine-was-fenced-early.md)
- [A machine counted as dark for the time in which it had talked](bugs/darkness-counted-from-the-last-heartbeat.md)
- [A node that was leaving gave up, or reported a loss that was none](bugs/a-leaver-gave-up-in-a-queue.md)
- [A node that was a little slow was suspected and cleared for ever](bugs/a-slightly-slow-node-was-suspected-for-ever.md)
- [An overload collapsed into repeated reads](bugs/overload-collapsed-into-repeated-reads.md)
- [An overloaded disk got healthy nodes fenced](bugs/an-overloaded-disk-got-nodes-fenced.md)
- [A thousand nodes took a minute to leave, and suspected each other](bugs/a-farm-that-left-suspected-itself.md)
- [A change of a shared directory starved while nodes kept dying](bugs/a-writer-starved-among-dying-readers.md)
- [A firewall's refusal passed for a death](bugs/a-firewalls-refusal-passed-for-a-death.md)
- [A dead reader left a creator's row in the lock table](bugs/a-dead-reader-left-a-creators-row.md)
- [Fencers that came milliseconds apart each reset the disk](bugs/fencers-in-a-row-each-reset-the-disk.md)
- [A survey assumed that its judge, its members and its links stay the same](bugs/a-survey-assumed-that-nothing-changes.md)
- [A wait for `flock` or `fcntl` starved](bugs/lock-waiter-starves.md)
- [A long `RWF_APPEND` overwrote appends, and `RWF_NOAPPEND` appended](bugs/long-append-by-flag-overwrote-itself.md)
- [After a repair that lost a commit, a file showed another's bytes](bugs/lost-commit-shows-another-files-bytes.md)
- [Many links, or names chosen to collide, stalled a node until it was fenced](bugs/many-links-stall-a-node.md)
- [Without a superblock, `mkfs --force` missed a mounted node, and took a stranger for one](bugs/mkfs-misjudged-a-volume-without-a-superblock.md)
- [`mkfs` accepted a disk that cannot preempt](bugs/mkfs-takes-disk-that-cannot-preempt.md)
- [A 32-bit program's listings took gigabytes](bugs/narrow-listings-took-gigabytes.md)
- [A new guardian fenced a node that would have answered](bugs/new-guardian-fences-without-asking.md)
- [A node that was short of a path wrote under a repair, and onto a new volume](bugs/node-registers-again-under-a-repair.md)
- [A node that lost both controllers held its locks for 90 s](bugs/node-without-a-disk-holds-locks-for-90-s.md)
- [`nosuid` was ignored beside `allow-suid`](bugs/nosuid-was-ignored-beside-allow-suid.md)
- [`sendfile` finds a file's old end after its node has left](bugs/old-end-shows-after-a-leave.md)
- [One bad group header or ledger head failed all new data, or hung a node](bugs/one-bad-group-header-fails-or-hangs-a-node.md)
- [One mapped file that waited for a silent node stopped the saving of all stores](bugs/one-file-stopped-the-saving-of-stores.md)
- [One path on one node had two inodes, so a semaphore never woke and a watch went deaf](bugs/one-path-had-two-inodes.md)
- [In a failover, one node's reset led to a storm of them](bugs/one-reset-led-to-a-storm-of-them.md)
- [One slow write stopped the refilling of a node's pool](bugs/one-slow-write-stops-the-refilling-of-a-pool.md)
- [One `truncate` cut a file, and then the file that replaced it](bugs/one-truncate-cut-two-files.md)
- [A save in a node's own directory waited for seconds](bugs/own-saves-wait-for-seconds.md)
- [A slow node showed old bytes through a mapping, after another node's write had returned](bugs/page-is-filled-without-a-lease.md)
- [A preemption could return while its victim still had a key](bugs/preemption-returns-before-the-key-is-gone.md)
- [`fs.protected_symlinks`, `_regular` and `_fifos` do nothing](bugs/protected-symlinks-do-nothing.md)
- [Punches in two mapped files stopped both for 10 s](bugs/punches-in-two-mapped-files-stopped-both.md)
- [A second of read errors on the table of bad sectors stopped every node](bugs/read-error-on-bad-sector-table-stops-all.md)
- [A node missed a directory's move for good](bugs/a-newcomer-missed-a-long-rename.md)
- [An answer that made no sense was taken for a "no"](bugs/nonsense-was-taken-for-a-no.md)
- [Timeouts were discarded, and errors swallowed](bugs/timeouts-were-discarded.md)
- [A free lock, and a `fallocate` on a leaving node, said `EINTR`](bugs/two-calls-said-eintr-without-cause.md)
- [A second link of an `O_TMPFILE` said `ENOENT`](bugs/a-second-link-of-an-unnamed-file-failed.md)
- [A file that had become a standard output was not confirmed](bugs/a-new-output-was-not-confirmed.md)
- [A worker went on after losing stores that it had made through an overlay](bugs/an-overlays-worker-was-not-barred.md)
- [A rename that failed detached the mounts in its target](bugs/a-failed-rename-detached-mounts.md)
- [Renaming a directory to its own name said `ENOTEMPTY`](bugs/a-rename-to-its-own-name-said-enotempty.md)
- [Two short cuts in a hot directory skipped checks](bugs/a-hot-directory-skipped-checks.md)
- [A job kept a lent priority after its node was killed](bugs/a-loan-outlived-its-node.md)
- [The kernel's timeout for requests ended a mount](bugs/a-request-timeout-ended-the-mount.md)
- [A resumed listing showed deleted names](bugs/a-resumed-listing-was-stale.md)
- [An NFS listing failed in a takeover](bugs/an-nfs-listing-failed-in-a-takeover.md)
- [In an overlay, the node went by the wrong rights](bugs/an-overlay-went-by-the-wrong-rights.md)
- [On an array that refuses resets, a failover or a quick remount stopped the farm for 3 minutes](bugs/refused-reset-stops-the-farm.md)
- [Removals and renames of directories said ESTALE or EBUSY](bugs/removals-and-renames-said-estale-or-ebusy.md)
- [A removed directory says ESTALE to a caller outside the node's container](bugs/removed-directory-is-stale-outside-the-container.md)
- [An unlinked FIFO, an O_PATH descriptor and a removed directory said ESTALE](bugs/removed-files-that-were-in-use-said-estale.md)
- [A repair removed sound files that it could not read for a moment](bugs/repair-discards-unreadable-files.md)
- [A repair freed the sound files of a group whose header and bitmap were zeroed](bugs/repair-frees-files-of-zeroed-group.md)
- [One held write of a dead node froze the healthy nodes one after another](bugs/reset-stops-the-heartbeats.md)
- [A user reads what is not his, in ways that the node is not asked about](bugs/rights-go-unchecked.md)
- [`rm` said `ENOSPC` while a node that had only read the files was paused](bugs/rm-said-enospc-beside-a-paused-reader.md)
- [rmdir said ENOSPC on an empty volume](bugs/rmdir-said-enospc.md)
- [Root of a user namespace had the wrong rights](bugs/root-of-a-container-had-the-wrong-rights.md)
- [An SMB close confirmed a lost write](bugs/an-smb-close-confirmed-a-lost-write.md)
- [A cut that widened during a survey cost the larger side](bugs/second-cut-costs-the-larger-side-a-node.md)
- [A second repair threw away a journal that it merely could not read](bugs/second-repair-discards-an-unreadable-journal.md)
- [A second SIGTERM left the bare directory](bugs/second-sigterm-left-the-bare-directory.md)
- [`sendfile` starved on a file to which other nodes kept appending](bugs/sendfile-starves-beside-appenders.md)
- [Root of a user namespace leaves another set-group-ID bit than on tmpfs](bugs/set-group-id-differs-in-a-user-namespace.md)
- [The first `scripts/test` on a machine removed `qemu-img`](bugs/setup-removes-qemu-img.md)
- [One `setxattr` made a node panic](bugs/setxattr-panics-a-node.md)
- [A file's size stayed short after the node that extended it had died](bugs/size-stayed-short-after-a-death.md)
- [A command that took over 30 s was aborted and sent again for ever](bugs/slow-command-is-resent-for-ever.md)
- [On a disk that took 0.6 s, no node answered any call](bugs/slow-disk-answers-no-call.md)
- [A slow node kept its locks for ever, and on a slow disk a suspect was never cleared](bugs/slow-node-keeps-its-locks.md)
- [A repair put other users' files into a `lost+found` that a user had made](bugs/squatted-lost-found.md)
- [stat showed mode 0 and owner root](bugs/stat-showed-mode-0.md)
- [The nodes that tests had stopped all died at one instant](bugs/stopped-test-nodes-died-together.md)
- [Stores to a mapping died with their node after their lock had been given up](bugs/stores-died-after-their-lock-was-given-up.md)
- [Stores that found the volume full were lost quietly](bugs/stores-on-a-full-volume-were-lost-quietly.md)
- [Stores to a mapping were not durable within a second](bugs/stores-were-not-durable-within-a-second.md)
- [A disk that stalled for 2.2 s in every 4 prevented all recovery](bugs/stuttering-disk-prevents-recovery.md)
- [The cache ignored a container's limit on memory](bugs/the-cache-ignored-a-containers-limit.md)
- [Moves of directories starved when all nodes tangled the same few](bugs/tangled-moves-starve.md)
- [The load driver's tests ended before their scenes had begun](bugs/the-load-drivers-tests-ran-out-of-time.md)
- [tmpfs shows zeros beside a truncate](bugs/tmpfs-shows-zeros-beside-a-truncate.md)
- [Torture's rehearsal trusted tmpfs to list every name](bugs/tmpfs-skips-names-in-a-listing.md)
- [The simulator's search for an order gives up on a history that seems right](bugs/the-search-gives-up-on-a-right-history.md)
- [The simulator blamed a fenced node for `EIO`](bugs/the-simulator-blamed-a-fenced-node-for-eio.md)
- [The simulator logged in while both controllers were away](bugs/the-simulator-logged-in-during-a-failover.md)
- [A short torture failed by chance, with nothing broken](bugs/torture-ended-before-its-checks-had-run.md)
- [Torture took the walk of a deep path as one step](bugs/torture-took-a-walk-as-one-step.md)
- [Torture misjudged two refusals of a dead mount](bugs/torture-misjudged-two-refusals-of-a-dead-mount.md)
- [Torture wanted all of a read that a death had cut short](bugs/torture-wanted-all-of-a-read-cut-short.md)
- [A URL with portals of two LUNs reached either, at random](bugs/two-luns-in-one-url.md)
- [`umount` returned before the last changes were durable](bugs/umount-returned-before-durability.md)
- [A journal that could not be replayed held calls for ever](bugs/unreadable-journal-holds-calls-for-ever.md)
- [No node could mount while the disk could not read sector 0](bugs/unreadable-superblock-stops-mounts.md)
- [`up` formats a volume whose first 4 MiB are zeroed, if it enlarges the disk](bugs/up-formats-a-volume-whose-start-is-wiped.md)
- [`up` formatted a damaged volume](bugs/up-formatted-a-damaged-volume.md)
- [`up` hid that it killed nodes](bugs/up-hid-that-it-killed-nodes.md)
- [`up` ends with status 0 though a node has died while leaving](bugs/up-hides-a-node-that-fails-while-leaving.md)
- [Waits for a caller's rights gave up, and answered](bugs/waits-for-rights-gave-up-and-answered.md)
- [Waits at the kernel's edge gave up, and went on as if they had succeeded](bugs/waits-gave-up-and-went-on.md)
- [An unlink succeeded though its commit had failed](bugs/unlink-succeeded-though-its-commit-failed.md)
- [A mapped file stood still for 10 to 45 s while two nodes truncated it](bugs/write-back-was-taken-for-its-senders-next-call.md)
- [One node with a wrong MTU got every healthy node fenced](bugs/wrong-mtu-gets-healthy-nodes-fenced.md)
- [a-remount-cleared-nosuid](bugs/a-remount-cleared-nosuid.md)
- [a-shutdown-cut-off-a-node-of-fstab](bugs/a-shutdown-cut-off-a-node-of-fstab.md)
- [An unmount set off the automounter](bugs/an-unmount-set-off-the-automounter.md)
- [an-automount-waited-for-itself](bugs/an-automount-waited-for-itself.md)
- [any-job-could-log-in-to-the-disk](bugs/any-job-could-log-in-to-the-disk.md)
- [fstab-refused-ordinary-options](bugs/fstab-refused-ordinary-options.md)
- [the-unit-gave-up-on-a-long-recovery](bugs/the-unit-gave-up-on-a-long-recovery.md)
- [the-unit-made-the-volume-immutable](bugs/the-unit-made-the-volume-immutable.md)
