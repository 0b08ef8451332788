# Every find and known bug

How each bug of this round has ended: the first finds, the bugs that were known at `13624fb9`, and what testers (models) have found since.
A developer (a model) made the list from the pages, the tests and the runs below, so the verdicts are model-labelled. It had written none of the fixes, and then wrote that of history 8.

| End | First finds | Known bugs | Later finds | All |
|---|--:|--:|--:|--:|
| Fixed | 60 | 38 | 71 | 169 |
| Refused | 1 | 23 | 1 | 25 |
| Fixed in part | 10 | 36 | 29 | 75 |
| Tried and failed | 1 | 10 | 1 | 12 |
| No fix | 0 | 6 | 4 | 10 |
| No fix, by one argument | 0 | 0 | 2 | 2 |
| Not reached | 0 | 24 | 16 | 40 |
| Not checked | 0 | 3 | 2 | 5 |
| No bug | 0 | 1 | 2 | 3 |
| **All** | **72** | **141** | **128** | **341** |

A bug that was found twice has two rows. [The known issues](../../docs/known-issues.md) describe what is open today.

- **Refused** means that the bug now takes an option, or that the call or mount which had it fails. The bug itself is still there wherever an option allows it.
- **No fix** rests on a proof on the linked page. **By one argument** means that no second reader has checked it.
- **Not checked** means that nothing shows whether it has ended.

## The table

The last column is the finder's own program. Unless it says otherwise, that ran once on a release build of `23b594c7`, under Linux 7.3 on a very busy machine. Those programs are not in the repository, and an empty cell means that none was run for this list. All ran [again on the final code](final-runs-after-23b594c7.md#the-reproducers).
"Not seen" is weak evidence for a race.

| | Bug | End | Reproducer |
|---|---|---|---|
| **The first testers and reviewers, on `13624fb9`** | | | |
| contracts 1 | Two nodes take one slot on LIO. | [Fixed in part.](../bugs/two-nodes-took-one-slot-on-lio.md) It stays beside 0.2.0, and behind an access list. | Not seen in five runs on Linux 6.1. In a sixth, [LIO stopped answering](../bugs/a-reset-hung-lio.md#what-is-left). |
| contracts 2 | A fence proves nothing past 712 registrations. | [Fixed.](../bugs/a-cut-list-proved-a-fence.md) | Ends at the refusal of the mount |
| contracts 3 | Half a login stops every fence on LIO. | [Fixed in part.](../bugs/half-a-login-stopped-every-fence.md) Open with CHAP. | No verdict: the session that it stops is no longer opened. |
| contracts 4 | Idle nodes use up LIO. | [Fixed.](../decisions/taking-turns-on-lio.md) | Not seen |
| contracts 5 | A full queue turns heartbeats away. | [Fixed.](../bugs/a-full-queue-turned-heartbeats-away.md) | Not seen |
| history 1 | The end of a write is made twice. | [Fixed.](../bugs/a-landed-change-was-judged-again.md) | Not seen |
| history 2 | A `rename` returns 0, and has not happened. | [Fixed.](../bugs/a-landed-change-was-judged-again.md) | Not seen |
| history 3 | A create never returns after a takeover. | [Fixed.](../bugs/a-create-spun-after-a-takeover.md) | Not seen |
| history 4 | A long read sees half of a write. | [Fixed in part.](../bugs/a-long-read-sees-half-a-write.md) A cached read may now mix, and so can one that stands still. | **Fires** through the page cache, in 6 reads of 200, and at `15f29581` too. Not seen with `O_RDWR`. |
| history 5 | A read-only close confirms no path. | [Fixed.](../bugs/a-confirmation-left-out-names.md) | Not seen |
| history 6 | The removal of a file that is open elsewhere is undone. | [Fixed.](../bugs/a-confirmation-left-out-names.md) | Not seen |
| history 7 | A write that succeeds is seen torn. | [Fixed in part.](../bugs/a-finished-write-was-seen-torn.md) It stays without a margin of space, and a cached read may now mix. | **Fires** through the page cache. Not seen with `O_DIRECT`, in 60 kills. |
| history 8 | A mount dies if its old journal is unreadable for a while. | [Fixed.](../bugs/a-read-error-at-a-takeover-ended-the-mount.md) | Not seen, but **fires** if the error lasts 50 s. With the fix it does not. |
| history 9 | A repeated change trips over itself. | [Fixed.](../bugs/a-landed-change-was-judged-again.md) | Not seen |
| history 10 | A change of a job's own name says `EIO`. | [Fixed.](../bugs/a-landed-change-was-judged-again.md) | Not seen |
| operator 1 | A slow node gets the trash deleted. | [Fixed.](../bugs/an-estimate-emptied-the-trash.md) | Not seen |
| operator 2 | So does one bad page of a ledger. | [Fixed.](../bugs/an-estimate-emptied-the-trash.md) | Not seen |
| operator 3 | `trash enable` returns before it holds. | [Fixed.](../bugs/a-command-returned-before-its-setting-held.md) | Not seen |
| operator 4 | After a repair, an inner quota escapes the trash. | [Fixed.](../bugs/a-repair-left-an-inner-quota-outside.md) | Not seen |
| operator 5 | After a repair, a create hangs. | [Fixed.](../bugs/a-repair-filled-the-ledgers.md) | Not seen |
| operator 6 | After a repair, nobody can reach the trash. | [Fixed.](../bugs/a-repair-hid-the-trash.md) | Not seen |
| operator 7 | A passing read error leaves lasting damage. | [Fixed.](../bugs/unreadable-was-taken-for-corrupt.md) | Not seen |
| operator 8 | A read error gives `EDQUOT` in an empty tree. | [Fixed.](../bugs/an-unread-counter-stayed-zero.md) | Not seen |
| operator 9 | Removed directories use up the quotas. | [Fixed.](../bugs/the-trash-used-up-the-quotas.md) | Not seen |
| operator 10 | A deep tree makes a scrub take gigabytes. | [Fixed.](../bugs/deep-trees-broke-the-operators-tools.md) | Not seen |
| operator 11 | A user can make `quota show` fail. | [Fixed.](../bugs/deep-trees-broke-the-operators-tools.md) | Not seen |
| unreadable 1 | Root's `rmdir` removes a full directory in a read error. | [Fixed.](../bugs/unreadable-was-taken-for-corrupt.md) | Not seen |
| gateways 1 | An NFS user empties a colleague's file. | [Fixed.](../bugs/ganesha-acted-as-root.md) | Not seen |
| gateways 2 | An SMB client deletes the new version for the old. | [Fixed.](../bugs/samba-deleted-a-newer-file.md) | Not seen |
| gateways 3 | An SMB delete races a publish. | [Fixed.](../bugs/samba-deleted-a-newer-file.md) | Not seen |
| gateways 4 | Over SMB, every file dates from 1970. | [Fixed.](../bugs/samba-showed-wrong-times.md) | Not seen |
| gateways 5 | An SMB open shows an old time. | [Fixed.](../bugs/samba-showed-wrong-times.md) | Not seen |
| gateways 6 | A moved directory says `ESTALE` over NFS. | [Fixed.](../bugs/a-file-had-two-nfs-handles.md) | Not seen |
| gateways 7 | "Deny write" does not bind a second NFS client. | [Fixed.](../bugs/a-file-had-two-nfs-handles.md) | Not seen |
| gateways 8 | An NFS listing fails beside short-lived links. | [Fixed.](../bugs/ganesha-reads-a-link-in-steps.md) | Not seen |
| gateways 9 | A file that is being replaced is absent. | [Fixed.](../bugs/a-replaced-file-was-absent-on-a-gateway.md) | Not seen |
| field 1 | A failed look into `/proc` lets a barred job overwrite a file. | [Fixed.](../bugs/a-failed-look-passed-for-an-answer.md) | No verdict: the lock now comes back. |
| field 2 | A log that blocks stops its node. | [Fixed in part.](../bugs/a-mount-did-not-outlive-what-passes.md) A log on a hung disk still does. | Not seen |
| field 3 | A passing want of processes ends the mount. | [Fixed.](../bugs/a-mount-did-not-outlive-what-passes.md) | No verdict: the node was not fenced. |
| field 4 | An upgrade that logs to its own mount hangs it. | [Fixed.](../bugs/a-mount-did-not-outlive-what-passes.md) | Not seen |
| field 5 | A successor keeps an address that it has lost. | [Fixed.](../bugs/a-successor-kept-its-old-address.md) | Not seen |
| field 6 | A file that is bound into a container is freed. | [Fixed.](../bugs/mounts-of-containers-were-not-found.md) | Not seen |
| field 7 | `getcwd` in a container fails for good. | [Fixed.](../bugs/mounts-of-containers-were-not-found.md) | Not seen |
| crowds 1 | With two controllers, a full link saves nothing. | [Fixed.](../bugs/a-full-link-saved-nothing.md) | Not seen |
| crowds 2 | More overload gives less patience. | [Fixed in part.](../bugs/patience-depended-on-who-judged.md) A node's first stall still gets it fenced early. | Not seen |
| crowds 3 | A second judge ignores the overload. | [Fixed.](../bugs/patience-depended-on-who-judged.md) | No verdict: the first stall gets a node fenced. Not seen with `--fence-after 3s`. |
| crowds 4 | The dead delay their own fence. | [Fixed.](../bugs/patience-depended-on-who-judged.md) | Not seen |
| crowds 5 | In overload, a cut-off node stays for a minute. | [Fixed.](../bugs/patience-depended-on-who-judged.md) | No verdict, likewise. Not seen with that option. |
| crowds 6 | On a slow disk, the dead are recovered late. | [Tried and failed.](../bugs/overload-outlasts-the-verdict.md) | **Fires:** 68 s |
| crowds 7 | A node that leaves gives up, and is fenced. | [Fixed.](../bugs/a-leaver-gave-up-in-a-queue.md) | Not seen |
| crowds 8 | A false report of lost stores | [Fixed.](../bugs/a-leaver-gave-up-in-a-queue.md) | Not seen |
| machines 1 | 1,024 nodes evict each other. | [Fixed.](../bugs/a-full-network-was-taken-for-a-split.md) None was evicted in [two runs](an-hour-on-separate-machines.md#256-and-1024-nodes-none-was-evicted). | |
| machines 2 | One cut link makes every bystander a suspect. | [Fixed.](../bugs/one-cut-link-made-every-bystander-a-suspect.md) | Not seen |
| machines 3 | A hot directory jams when its owner dies. | [Fixed in part.](../bugs/a-hot-directory-waited-for-its-owners-disk.md) It is shown to be gone only in the simulator. | Not seen |
| machines 4 | A node's backlog feeds itself. | [Fixed.](../bugs/a-backlog-fed-itself.md) | Not seen |
| machines 5 | One starved machine holds up the farm. | [Fixed in part.](../bugs/a-starved-machine-held-up-the-farm.md) A large share of the farm still does. | |
| sizes 1 | One large deletion gives a false `EDQUOT`. | [Fixed.](../bugs/everybody-waited-for-a-whole-sweep.md) | Not seen |
| sizes 2 | It stalls other nodes' writers. | [Fixed.](../bugs/everybody-waited-for-a-whole-sweep.md) | Not seen |
| sizes 3 | Dead nodes' orphans stall a survivor. | [Fixed.](../bugs/everybody-waited-for-a-whole-sweep.md) | Not seen |
| sizes 4 | A deep directory wrecks a takeover. | [Fixed.](../bugs/work-grew-faster-than-its-job.md) | Not seen |
| sizes 5 | A file with many links gets its reader fenced. | [Fixed.](../bugs/work-grew-faster-than-its-job.md) | Not seen |
| sizes 6 | `fallocate` crawls in small holes. | [Fixed.](../bugs/work-grew-faster-than-its-job.md) | Not seen |
| sizes 7 | `listxattr` reads all values. | [Fixed.](../bugs/work-grew-faster-than-its-job.md) | Not seen |
| bounds 1 | An emptied quota says `EDQUOT`, as in sizes 1. | [Fixed.](../bugs/everybody-waited-for-a-whole-sweep.md) | Not seen |
| bounds 2 | `trash list` gets its node fenced. | [Fixed.](../bugs/work-grew-faster-than-its-job.md) | Not seen |
| bounds 3 | So do many links, as in sizes 5. | [Fixed.](../bugs/long-work-cost-a-node-its-place.md) | Not seen |
| bounds 4 | So does a large cache. | [Fixed.](../bugs/work-grew-faster-than-its-job.md) | Not seen |
| bounds 5 | The trash uses up the quotas, as in operator 9. | [Fixed.](../bugs/the-trash-used-up-the-quotas.md) | Not seen |
| bounds 6 | Overwrites queue without bound. | [Fixed.](../bugs/work-grew-faster-than-its-job.md) | Not seen |
| flakes A | The read gate breaks a write lease. | [Fixed in part.](../bugs/the-gate-breaks-a-write-lease.md) It stays for a lease that was taken a moment ago. | Not seen |
| flakes B | A reader cannot exit in an outage, nor a killed writer behind it. | [Fixed in part.](../bugs/a-reader-could-not-end.md) The writer [still waits](../bugs/killed-writer-hangs-behind-a-read-ahead.md#if-the-reader-lives-on) for a page that a living job wants. | Not seen. It **fires** if the reader lives on, and no longer at `15f29581`. |
| flakes E | A node without a group of fanotify serves without its gate. | [Refused.](../bugs/a-node-served-without-its-read-gate.md) | |
| **The bugs that were known at `13624fb9`** | | | |
| K1 | LIO's `fileio` confirms a write that has failed. | [Refused.](../bugs/lio-confirmed-a-failed-write.md) A cache that is hidden on purpose still passes. | |
| K2 | A read into a shared mapping is lost. | [Refused.](../bugs/read-into-a-mapping-was-lost.md) | Ends at the refusal |
| K3 | Writable mappings are on, though the help says off. | [Fixed.](../decisions/writable-mappings.md) | |
| K4 | io_uring at offset -1 overwrites or repeats bytes. | [Fixed in part.](../bugs/a-ring-read-on-from-its-start.md#the-second-fix) It is refused, but for one case that has no fix. | Not seen, but this kernel never had it. |
| K5 | A directory's lock, or `F_SETLEASE`, holds on one node. | [Tried and failed.](../bugs/running-program-is-guarded-on-one-node.md#the-levers) That is for leases. The lock [has no fix](../bugs/locks-on-directories-stay-on-one-node.md). | |
| K6 | A punch erases a store. | [Refused.](../bugs/stores-zeroed-a-synced-write.md) | |
| K7 | A `writev` of over 256 segments is torn. | [Fixed in part.](../bugs/scattered-write-is-torn.md) One case of io_uring has no fix. | |
| K8 | On a single-user mount, appends are destroyed. | [Refused.](../decisions/single-user-mounts.md) | |
| K9 | `fsync` confirms what died with another node. | [Fixed.](../bugs/fsync-confirmed-a-write-that-died-with-its-node.md) It stays with `--buffered`. | |
| K10 | A job ends with 0 though it lost a store or a write. | [Refused.](../bugs/a-script-outlived-its-steps-loss.md#what-is-left) | Ends at the refusal |
| K11 | A script that lost its lock goes on in another control group. | [Fixed.](../bugs/a-barred-scripts-su-went-on.md) | |
| K12 | `sync` returns before a store is durable. | [Refused.](../bugs/syncfs-makes-nothing-durable.md) | Ends at the refusal |
| K13 | After a death, LMDB hangs or loses a commit. | [Refused.](../bugs/a-futex-was-woken-on-one-node-only.md#what-is-left) | Ends at the refusal |
| K14 | A worker in an overlay goes on after a loss. | [Refused.](../decisions/no-upper-layers.md) | |
| K15 | Linux's SMB client writes on without its locks. | [Fixed in part.](../bugs/an-smb-client-outlived-its-lock.md) It stays with `nolease`, and for other files. | |
| K16 | A copy of LUN 0 with the same name is mounted. | [Fixed.](../decisions/several-luns.md#a-copy-that-keeps-its-name) | |
| K17 | A fenced node's write lands late on an unfit array. | [Fixed in part.](../bugs/a-timeout-passed-for-proof-that-a-write-had-ended.md#what-is-left) Such arrays are refused. A reset that does not wait has no fix. | |
| K18 | It lands if the reservation is dropped. A node damages a restored disk. | [No fix.](../bugs/write-on-the-wire-outlives-the-fence.md#why-there-is-no-fix-for-the-rest) That is for the first. The second is [narrow, and open](../bugs/a-disk-was-put-back-under-a-live-node.md#what-is-left). | |
| K19 | One bad block takes the table of bad sectors and its copies. | [Fixed.](../bugs/the-table-and-its-copies-share-a-block.md) | |
| K20 | A file goes back if the array drops a write. A damaged commit is lost. | [No fix.](../bugs/a-lost-write-of-an-inode-gave-old-bytes.md) That holds for this format, which has one copy. | |
| K21 | A full thin disk loses returned writes, and stores. | [Refused.](../bugs/a-thin-disk-lost-stores-to-allocated-space.md) Both now take an option. | |
| K22 | The offset after an overtaken append is wrong. | [No fix.](../bugs/append-went-by-an-old-size.md#why-only-linux-can-end-it) | |
| K23 | Zeros show past a file's end. | [Fixed in part.](../bugs/a-writer-woke-and-raised-the-size-unseen.md) Those of `splice` [have no fix](../bugs/reads-gave-zeros-past-the-end.md#why-only-linux-can-end-it). | |
| K24 | A store past the end enters the file. | [Refused.](../bugs/a-store-past-the-end-entered-the-file.md) | |
| K25 | `getcwd`, `/proc` or `..` over NFS shows an old path. | [Fixed in part.](../decisions/renames-take-turns.md) A silent node and Ganesha have no fix. `O_PATH` is open. | |
| K26 | `access` and `statx` miss `chattr +i`. | [No fix.](../decisions/flags-and-overlays.md#why-only-linux-can-end-it) That rests on the project's rule against new looks at callers. | |
| K27 | On RHEL 9, `sendfile` may end early after a copy. | [Fixed.](../decisions/guests-and-probes.md#probes) It was a guess, and that kernel was not tried. | |
| K28 | A lock from a file's end conflicts at a takeover. | [Fixed.](../bugs/a-takeover-of-many-files-was-slow.md#a-lock-from-the-hidden-end) | Not seen |
| K29 | A size of 4 EiB shows at a takeover. | [Fixed in part.](../bugs/a-seek-found-the-hidden-end.md) It [stays on a mount that has ended](../decisions/the-last-rows.md#the-size-of-4-eib). | |
| K30 | A mapping or a copy goes by an old end after a fault. | [Fixed in part.](../bugs/a-false-end-between-two-nodes.md) A fenced node's mappings [have no fix](../bugs/killed-extension-is-announced-late.md#why-only-linux-can-end-the-rest). | |
| K31 | A mapping shows old bytes on a silent machine. | [Fixed in part.](../bugs/pages-stay-behind-a-busy-one.md) A frozen machine [has no fix](../decisions/pages-of-a-dead-node.md#why-only-a-power-switch-can-end-it). | Not seen |
| K32 | Without a read gate, `sendfile` shows old bytes. | [Refused.](../bugs/a-node-served-without-its-read-gate.md) | |
| K33 | `getcwd` is old just after an upgrade. | [Fixed.](../bugs/false-failures-at-a-takeover.md) | Not seen |
| K34 | A volume without its features shows old bytes. | [Refused.](../decisions/turning-features-on.md) | |
| K35 | A starved or paused machine gives an old size or mode. | [Fixed in part.](../bugs/a-thread-that-runs-late-undoes-news.md#what-is-left) A silent node and [a hidden pause](../bugs/lease-outlives-a-hidden-pause.md) have no fix. | |
| K36 | Damage is read as data where a checksum had no room. | [Not reached.](../bugs/a-crash-left-synced-blocks-without-sums.md#what-is-left) | |
| K37 | With wrong clocks, a restore gives an older version. | [Fixed.](../bugs/a-wrong-clock-restores-an-older-version.md) | |
| K38 | A cached read that races a truncate shows zeros. | [Fixed.](../bugs/a-writer-woke-and-raised-the-size-unseen.md) | |
| K39 | A first form of cached reads gave four wrong answers. | [Fixed in part.](../decisions/cached-reads.md#what-the-tests-found) No page accounts for the page that stayed, or for 512 zeros. | |
| K40 | An overlay keeps old modes and set-ID bits. | [Refused.](../decisions/no-upper-layers.md) | Ends at the refusal |
| K41 | A slip in the unit's file mounts a wrong volume. | [Fixed.](../bugs/the-operators-files-were-misread.md) | |
| K42 | A release of the whole workspace has the planted bugs. | Fixed. Such a build [does not compile](../../crates/cli/src/main.rs). It has no page. | |
| K43 | A single-user mount goes by an old mode. | [Refused.](../decisions/single-user-mounts.md) | |
| K44 | A lost write and a death show another user's bytes. | [Not reached.](../bugs/a-lost-write-showed-anothers-bytes.md) | |
| K45 | With one-way CHAP, a mount takes whatever answers. | [Not reached.](../bugs/disk-does-not-prove-itself.md) It is left to the operator, who can add a second secret. | |
| K46 | A starved check mixes a mode and an ACL. | [Fixed.](../bugs/a-check-went-by-a-mode-without-its-acl.md) | |
| K47 | A refused lookup detaches a mount. | [Fixed.](../bugs/refused-calls-do-harm.md) | |
| K48 | One user uses up another's share of open deleted files. | [Not reached.](../bugs/one-users-deleted-files-give-all-enospc.md) | |
| K49 | In overload, useful work collapses. | [Fixed in part.](../bugs/overload-collapsed-into-repeated-reads.md) It keeps 76%, for an aim of 90%. | |
| K50 | Healthy nodes are fenced in overload. | [Fixed in part.](../bugs/overload-outlasts-the-verdict.md) Very slow processors still do it. | |
| K51 | Healthy nodes are fenced among 256 and 1,024. | [Fixed.](../bugs/a-full-network-was-taken-for-a-split.md) None was in [three runs](an-hour-on-separate-machines.md#256-and-1024-nodes-none-was-evicted). | |
| K52 | In overload, a death takes 17 s to fence. | [Not reached.](../decisions/after-a-fault.md#an-overloaded-disk) The [verdict](../decisions/one-verdict.md) only caps that, at 20 s. | |
| K53 | Two deaths stall others for over 0.5 s. | [Fixed in part.](../decisions/what-a-death-costs.md) The aim is met at 24,000 operations a second, and missed at 40,000. | |
| K54 | Untouched files wait after a death. | [Fixed in part.](../decisions/what-untouched-files-wait-for.md) After a stop they still wait 0.2 s. | |
| K55 | 64 cold nodes wait for 8 s. | [Fixed in part.](final-runs-after-88b82143.md) They wait 2.5 s. | |
| K56 | On a nearly full volume, calls wait over 2 s. | [Fixed.](speeds-at-44f2f2c2.md) The longest of six runs took 0.6 s. | |
| K57 | 64 deaths among 1,024 nodes stall all. | [Not reached.](../decisions/crowds.md) That drill was not repeated. | |
| K58 | Nodes that leave together are fenced. | [Fixed in part.](../bugs/a-leaver-gave-up-in-a-queue.md) One that never runs for a whole round trip [still is](../bugs/a-stall-cost-a-node-its-path.md#what-is-left). | |
| K59 | Among over 65 nodes, cut links evict the sounder end. | [Not reached.](../bugs/a-survey-overlooked-newcomers-and-the-dead.md#what-is-left) | |
| K60 | A shared directory jams on a slow network. | [Fixed in part.](../bugs/a-polled-directory-jams-on-a-slow-network.md#what-is-left) Moves of directories still take turns. | |
| K61 | Ten takeovers a second stall shared directories. | [Not checked.](final-runs-6c2263db.md) That run was not repeated. | |
| K62 | A takeover with 100,000 open files stalls all calls. | [Fixed in part.](../bugs/a-takeover-of-many-files-was-slow.md) It still takes seconds. | **Fires** for an upgrade on starved processors: 19 s. A kill took 11 s, and an upgrade at `15f29581` 10 s. |
| K63 | Searches of `/proc` take two cores. | [Not reached.](../bugs/searches-for-holders-starved-the-farm.md#what-is-left) | |
| K64 | A job without a processor holds up its file. | [Not reached.](../bugs/a-starved-job-holds-up-a-file.md) | |
| K65 | Overlapping truncates stall a mapped file. | [Not reached.](../bugs/fill-waits-for-a-truncate-that-waits-for-it.md) | |
| K66 | A full thin disk blocks every recovery or mount. | [Tried and failed.](../bugs/a-full-disk-that-cannot-flush-stops-recovery.md#what-was-tried) That was before this round. | |
| K67 | One far node slows the others' reads. | [Not reached.](promise-check-88b82143.md#earlier-testers-reproducers) | **Fires:** 7.7 s for 0.4 s, and at `15f29581` too. |
| K68 | One `msync` takes 3 s on Debian's kernels. | [Fixed.](../decisions/witnesses-of-dropped-pages.md#kernels-whose-splice-copies) | Ends at the refusal |
| K69 | A silent node holds up files that it has only read. | [Tried and failed.](../bugs/a-write-waits-for-a-silent-reader.md#what-was-tried) That was before this round. | |
| K70 | After a kill in an upgrade, each append takes 5 s. | [Fixed.](../bugs/false-failures-at-a-takeover.md) | Not seen |
| K71 | A stopped node gets no successor. | [Fixed.](../bugs/pages-stay-behind-a-busy-one.md#thousands-of-busy-pages) | Not seen |
| K72 | A killed job lingers, and a reader cannot exit. | [Fixed in part.](../bugs/a-reader-could-not-end.md) The first [has no fix](../bugs/killed-job-waits-behind-anothers-call.md#why-there-is-no-fix). | |
| K73 | On Linux 6.12, a write outlasts its node's kill. | [Fixed.](../bugs/a-killed-nodes-write-hung-on-linux-6-12.md) | |
| K74 | A node that is killed with its watchdog does not exit. | [Tried and failed.](../bugs/killed-node-waited-for-its-own-reply.md#doing-without-notifications-was-tried) That was before this round. | |
| K75 | The mount dies for a loop device's or `init`'s loss. | [Not reached.](../decisions/gateways.md) | |
| K76 | A hung controller stalls bystanders. | [Tried and failed.](../bugs/a-hung-controller-held-up-bystanders.md#what-was-tried) That was before this round. | |
| K77 | A controller's restart of 18 s gets a node fenced. | [Not reached.](../bugs/node-without-a-disk-holds-locks-for-90-s.md#cost) | |
| K78 | A recovery takes 3 minutes without resets. | [Refused.](../bugs/refused-reset-stops-the-farm.md) | |
| K79 | Lost or full registrations stop nodes. | [Fixed in part.](../bugs/a-reboot-of-lio-stopped-every-node.md) [A full table](../bugs/full-table-of-registrations-locks-everybody-out.md) and a loss of all were not reached. | |
| K80 | A bad sector of the view stops all nodes. | [Fixed in part.](../bugs/a-read-error-at-a-takeover-ended-the-mount.md) They still stop. With `--rejoin` their mounts now wait. | |
| K81 | Bad sectors fail calls once the spares are gone. | [Fixed in part.](../bugs/the-table-and-its-copies-share-a-block.md) Only lost writes no longer use them up. | |
| K82 | A damaged heartbeat, or three dead keepers, slow a recovery. | [Not reached.](../bugs/a-flipped-heartbeat-slows-a-recovery.md) | |
| K83 | `fsck` fences a node that is only silent. | [No fix.](../bugs/tools-take-a-mounted-volume.md#silence-was-still-taken-for-death) | |
| K84 | A call keeps its directory locked for a lease. | [Not reached.](../bugs/a-made-name-was-waited-out-as-absent.md) | |
| K85 | A node that cannot read stacks stalls two files. | [Refused.](../decisions/single-user-mounts.md) | |
| K86 | A suspended job misses a futex's wake-up. | [Fixed.](../bugs/a-futex-was-woken-on-one-node-only.md#a-suspended-waiter-was-missed) | |
| K87 | Ganesha leaves a read unanswered. | [Fixed.](../bugs/ganesha-left-a-read-unanswered.md) | |
| K88 | Nobody can log in at boot while a fence waits. | [Fixed.](../bugs/the-operators-files-were-misread.md) Only the unit's text is tested. | |
| K89 | A call on an unserved channel hangs. | [Fixed.](../decisions/typed-questions.md) | |
| K90 | One kill fails every job that holds a lock. | [Fixed.](../decisions/retained-locks.md) | Not seen |
| K91 | A change under way at a takeover fails. | [Fixed in part.](../decisions/receipts.md) [Four rare cases](../../docs/rejoining.md#changes-under-way) are still in doubt. | |
| K92 | Short faults still cost jobs. | [Fixed in part.](../bugs/a-pause-killed-readers.md#what-is-left) A pause of the whole machine still can. | |
| K93 | A kill fails the readers of an old file. | [Fixed.](../bugs/false-failures-at-a-takeover.md) | Not seen |
| K94 | `O_TMPFILE` and `removexattr` fail at a takeover. | [Fixed.](../bugs/false-failures-at-a-takeover.md) | Not seen |
| K95 | A kill fails a file's only appender. | [Fixed.](../bugs/a-lone-appender-is-barred.md) | |
| K96 | A takeover fails jobs that lost nothing. | [Fixed in part.](../bugs/sendfile-barred-its-job.md) It is no longer seen, and by reading still possible. | |
| K97 | After a mapper's death, `fsync` says a false `EIO`. | [Refused.](../bugs/fsync-confirmed-a-write-that-died-with-its-node.md#stores-to-a-mapping) | |
| K98 | A file that is only held is freed. | [Fixed in part.](../bugs/a-path-descriptor-loses-a-file-removed-elsewhere.md#what-is-left) It still is in a shortage beside a silent node. | |
| K99 | A rare `ESTALE`, `SIGBUS` or `EPERM` at a takeover | [Not reached.](../bugs/spared-files-were-freed.md#what-is-left) | |
| K100 | A write lease breaks after a pause. | [Fixed in part.](../bugs/the-gate-breaks-a-write-lease.md) As flakes A. | |
| K101 | File handles say a false `ESTALE` or `ENOMEM`. | [Fixed in part.](../bugs/a-handle-is-stale-beside-a-lost-lock.md) Only the case of a lost lock has ended. | |
| K102 | A call fails after waiting 30 s, and so long an upgrade ends its locks. | Not reached. It is among [the rare bugs](../../tests/known-bugs/rare.md#other-promises-that-are-not-fully-kept). | |
| K103 | Deleted files keep their space for a minute. | [Not reached.](../bugs/a-thin-disk-stays-full-after-a-takeover.md) | |
| K104 | Mapped pages get a false `ENOSPC`. | [Refused.](../bugs/a-full-volume-and-a-mapped-file-deadlocked.md) | |
| K105 | A write-back of a mapping fails. | [Refused.](../bugs/queued-page-overwrote-a-write.md) | |
| K106 | A change of names that races another node gives a false error. | [Fixed in part.](../bugs/a-renames-source-was-taken-for-its-target.md) Three causes of `ESTALE` have ended. [The others](../decisions/what-fuse-forces-on-names.md) stay. | |
| K107 | A file's new owner gets `EPERM`. | [Tried and failed.](../bugs/new-owner-cannot-set-an-acl.md#what-was-tried) That was before this round. | |
| K108 | A ring's write gets `EIO` over a fresh append. | [No fix.](../bugs/a-write-by-a-busy-ring-is-refused.md#why-there-is-no-fix) | |
| K109 | `ZERO_RANGE` fails beside a truncate. | [Refused.](../decisions/no-zero-range.md) | |
| K110 | An overlay's upper layer gives false errors. | [Refused.](../decisions/no-upper-layers.md) | |
| K111 | A single-user mount gives false errors. | [Refused.](../decisions/single-user-mounts.md) | |
| K112 | SMB cannot delete a replaced file, and NFS cannot link. | [Fixed.](../decisions/gateway-modules.md) | |
| K113 | A hard link's `rename` across a trash's edge says `EXDEV`. | [Not reached.](../bugs/a-hard-link-kept-a-file-out-of-the-trash.md) | |
| K114 | A CHAP file and `umount -N` are misread. | [Fixed.](../bugs/the-operators-files-were-misread.md) | Not seen |
| K115 | A listener on IPv6 makes root's tools refuse a disk. | [Not reached.](../bugs/disk-does-not-prove-itself.md#a-false-refusal) | |
| K116 | The hour of faults makes half of its rate. | [Fixed in part.](the-hour-on-separate-machines-again.md) That hour of `farm` made 39,495 a second, and failed in other ways. [That of `torture`](the-hour-of-torture-at-23b594c7.md) was abandoned. | |
| K117 | The rate falls to a quarter at 256 nodes. | [Fixed in part.](where-the-time-goes.md) It is level up to 256, and falls beyond. | |
| K118 | Each small write waits for the disk. | [Tried and failed.](../decisions/round-trips-of-a-write.md) It makes 15 MiB/s, for an aim of 120. | |
| K119 | `farm` makes twice MooseFS's rate, for an aim of three times. | [Tried and failed.](../bugs/the-watchdogs-weight-slowed-the-farm.md#what-it-gains) | |
| K120 | Cold reads and plain mounts' writes got slower. | [Tried and failed.](speeds-at-09c5fb17.md) Both are prices of fixes. | |
| K121 | RHEL 9 maps no file shared, and ignores `--confirm-within` in silence. | [Fixed in part.](../decisions/cached-reads.md) Read-only mappings work. The rest stays. | **Fires** |
| K122 | Mapping a file again drops its pages. | [Fixed.](../decisions/cached-reads.md) | Not seen |
| K123 | There are no snapshots. | [No bug.](../decisions/snapshots.md) They are built, and switched off. | |
| K124 | `top` misses a slow array, and `up` suggests a command that fails. | [Fixed.](../decisions/what-calls-wait-for.md) | Not seen |
| K125 | A default volume stops at 512 nodes. | [Fixed.](../decisions/what-calls-wait-for.md#room-for-1024-nodes) | Not seen |
| K126 | Open files, a repair and `fallocate` take much memory or time. | Not reached. [The figures](../../tools/bench/scale.md#what-grows-with-what) were not taken again. | |
| K127 | An old, full volume fragments large files. | [Not reached.](../decisions/age.md) | |
| K128 | The test of a write lease failed by chance. | [Fixed.](../bugs/the-gate-breaks-a-write-lease.md#the-look-was-wrong-in-two-ways) | |
| K129 | The test of a killed writer failed by chance. | [Fixed.](../bugs/a-reader-could-not-end.md) | |
| K130 | A test in a guest failed by chance. | [Fixed.](../bugs/a-test-held-the-page-that-its-job-needed.md#the-second-time-a-single-store) | |
| K131 | The hour of `farm` failed on a starved host. | [Fixed in part.](an-hour-on-a-starved-machine.md) Its repeat gave no wrong answer, but nodes were fenced as all left. [That fix](../bugs/a-stall-cost-a-node-its-path.md) has not had such an hour. | |
| K132 | Three unnamed fixes broke right calls, and were taken out. | Not checked. No page names them. | |
| K133 | Unmerged code failed three tests. | Not checked. No page names them. [Whole runs](runs-after-2d18e68b.md#whole-runs-of-the-tests) have passed since. | |
| K134 | An append was torn beside two releases. | [Fixed.](a-torn-append-and-42-errors.md#the-torn-append) That is as far as like runs can tell. | |
| K135 | 42 calls said `EIO` on living nodes. | [Refused.](a-torn-append-and-42-errors.md#eio-on-living-nodes) That is as far as like runs can tell. | |
| K136 | Seeds of the simulator fail. | [Fixed in part.](../bugs/the-watchdog-left-a-new-inode-blank.md) Some are traced and fixed, and [others fail](runs-after-5d4ea73c.md#seeds-that-fail-outside-those-of-the-tests). | |
| K137 | `torture` sees a recovery late. | [Tried and failed.](../bugs/torture-saw-a-recovery-late.md#what-was-tried) That was before this round. | |
| K138 | A leave took 25 s in one test. | [Not reached.](the-hour-after-f300ff80.md) | |
| K139 | Eight tests fail on Debian's Linux 7.3. | [Fixed.](../decisions/guests-and-probes.md#the-last-runs) | |
| K140 | Five sightings were never traced. | [Not reached.](testers-after-c7713e51.md) | |
| K141 | Five tests were loosened, and the kernel's model differs from Linux. | [Fixed in part.](testers-after-c7713e51.md) Most are strict again. The model is not mended. | |
| **This round's testers** | | | |
| [after `e0fb3075`](testers-after-e0fb3075.md) 1 | A kill fails a job that only streams a file. | [Fixed.](../decisions/cached-reads.md#what-the-pages-cost-others) | |
| after `e0fb3075` 2 | `sendfile` gives old bytes if node and watchdog stand still. | [No fix.](../decisions/pages-of-a-dead-node.md#why-only-a-power-switch-can-end-it) | |
| after `e0fb3075` 3 | Such a pause kills an idle reader. | [Fixed in part.](../bugs/a-pause-killed-readers.md) It still does just after an `open`. | |
| after `e0fb3075` 4 | A read ends short at a fence. | [No fix.](../bugs/a-cached-read-ends-short-before-an-error.md#why-only-linux-can-end-it) | |
| after `e0fb3075` 5 | SQLite's WAL mode fails. | [No bug.](../decisions/writable-mappings.md) It is the price of a refusal. | |
| [after `3a8d578a`](testers-after-3a8d578a.md) 1 | `mv` of a directory says `ESTALE`. | [Fixed in part.](../bugs/the-turn-of-renames-jammed.md#what-is-left) It still can beside a fault. | |
| after `3a8d578a` 2 | A takeover kills jobs that share a log. | [Fixed.](../bugs/a-neighbours-write-killed-readers.md) | |
| after `3a8d578a` 3 | A pause kills the followers of a log. | [Fixed in part.](../bugs/a-pause-killed-readers.md) It still does just after an `open`. | |
| after `3a8d578a` 4 | A reload stalls a shared log. | [Fixed.](../bugs/a-reload-stalled-a-shared-log.md) | |
| after `3a8d578a` 5 | A starved machine's pause kills readers. | [Not checked.](../bugs/a-pause-killed-readers.md) It was not traced, and may be the third. | |
| after `3a8d578a` 6 | An overlay's copy says `ESTALE`. | [Not reached.](../bugs/an-overlays-copy-is-stale-without-its-origins-name.md) | |
| after `3a8d578a` 7 | A file hangs beside its own node's cached read. | [Fixed.](../decisions/receipts.md#a-wait-that-was-taken-out) | |
| [LUNs and snapshots](testers-of-luns-and-snapshots.md) 1 | A copy of LUN 0 leads to the original's other LUNs. | [Fixed.](../decisions/several-luns.md#a-copy-that-keeps-its-name) | |
| LUNs and snapshots 2 | `lun list` blames the wrong LUN. | [Fixed.](../decisions/several-luns.md#a-copy-that-keeps-its-name) | |
| LUNs and snapshots 3 | `top` names no LUN that is away. | Not reached. Only test builds have several. | |
| LUNs and snapshots 4 | A rename can replace `.snapshots`. | Not reached. Only test builds have snapshots. | |
| LUNs and snapshots 5 | A mount of a subtree can delete the volume's snapshots. | Not reached. The same. | |
| LUNs and snapshots 6 | Three calls in a snapshot give odd errors. | Not reached. The same. | |
| [at `88b82143`](promise-check-88b82143.md) 1 | Killed jobs jam the turn of renames. | [Fixed.](../bugs/the-turn-of-renames-jammed.md) | |
| at `88b82143` 2 | The turn holds up a leave. | [Fixed.](../bugs/the-turn-of-renames-jammed.md) | |
| at `88b82143` 3 | It holds up an upgrade. | [Fixed.](../bugs/the-turn-of-renames-jammed.md) | |
| at `88b82143` 4 | Renames say `ESTALE` at takeovers. | [Fixed in part.](../bugs/the-turn-of-renames-jammed.md#what-is-left) They are rarer. | |
| at `88b82143` 5 | A race for an open file says `ESTALE`. | [Fixed in part.](../bugs/a-racing-rename-said-estale.md) A few racing renames still do. | |
| at `88b82143` 6 | An overlay's copy says `ESTALE` on one node too. | [Not reached.](../bugs/an-overlays-copy-is-stale-without-its-origins-name.md) | |
| at `88b82143` 7 | A successor serves a disk that was put back. | [Fixed.](../bugs/a-disk-was-put-back-under-a-live-node.md#what-a-successor-knows-of-it) | |
| at `88b82143` 8 | An old node stays a zombie for 30 s. | Not reached. No harm was seen. | |
| [after `88b82143`](testers-after-88b82143.md) 1 | A lone node that is stopped in its reload gets no successor. | [Fixed.](../bugs/a-lone-node-was-stopped-in-its-reload.md) | |
| after `88b82143` 2 | A job is killed for a rename that was sent back. | [Not checked.](../bugs/a-refusal-barred-its-job.md) The likely cause is fixed. That run was not repeated. | |
| after `88b82143` 3 | A file that a node of 0.2.0 holds says `ESTALE`. | Not reached. | |
| after `88b82143` 4 | `cat` of a busy log does not end. | [Fixed in part.](../bugs/cat-never-caught-up.md) It stays beside three appenders. | |
| after `88b82143` 5 | `lun list` calls a copy sound. | Not reached. Only test builds have several LUNs. | |
| after `88b82143` 6 | A lone node's successor waits for a dead portal. | [No bug.](../decisions/several-luns.md#a-copy-that-keeps-its-name) It is the price of a refusal. | |
| [a new reader](a-new-reader-at-88b82143.md) 1 | `lun move` warns of a death that was none. | Not reached. Only test builds have it. | |
| a new reader 2 | It reads the whole of a thin LUN. | Not reached. The same. | |
| [requests at `0ffce882`](a-record-of-requests-at-0ffce882.md) 1 | A rename never returns after a takeover. | [Fixed.](../bugs/a-resumed-rename-waited-for-its-own-lock.md) | |
| requests at `0ffce882` 2 | A running program gets another build's bytes. | [Fixed.](../bugs/a-running-program-got-another-builds-bytes.md) It stays for a killed node of 0.2.0. | |
| requests at `0ffce882` 3 | A job writes into a program that has been started. | [Fixed.](../bugs/a-job-wrote-into-a-program-started-during-a-takeover.md) | |
| requests at `0ffce882` 4 | A pause kills a job for its own change. | [Fixed in part.](../bugs/a-pause-killed-a-job-for-its-own-change.md) It still can in the middle of a write. | |
| requests at `0ffce882` 5 | An overwrite says `EIO` at a takeover. | [Fixed in part.](../bugs/a-finished-write-was-seen-torn.md) It still can without a margin of space. | |
| requests at `0ffce882` 6 | `fgetxattr` of an open directory says `ESTALE`. | [Fixed.](../bugs/a-call-by-descriptor-was-sent-back.md) | |
| requests at `0ffce882` 7 | A waiter for a lock loses its place. | [Fixed.](../bugs/a-waiter-lost-its-place-at-a-takeover.md) | |
| requests at `0ffce882` 8 | `/proc` shows an exchanged file as deleted. | [Fixed.](../bugs/an-exchange-was-recorded-twice.md) | |
| [cached reads](cached-reads-and-programs-at-0ffce882.md) 1 | Many mappers load old bytes after their node's death. | [Fixed in part.](../bugs/many-mappers-outlast-a-dead-nodes-lease.md) It stays if the watchdog cannot be heard. | |
| cached reads 2 | A few do, beside busy jobs. | [Fixed.](../bugs/many-mappers-outlast-a-dead-nodes-lease.md) | |
| cached reads 3 | Bytes that `sendfile` has sent turn into zeros. | [Fixed.](../bugs/sent-bytes-turned-into-zeros.md) | |
| cached reads 4 | An SMB open misses a file that is being replaced. | [Fixed.](../bugs/a-replaced-file-was-absent-on-a-gateway.md) | |
| cached reads 5 | A read ends short at a damaged block. | [Fixed in part.](../bugs/a-cached-read-ends-short-before-an-error.md) Its `close` now mostly fails. The short count has no fix. | |
| [upgrades at `0ffce882`](upgrades-and-tools-at-0ffce882.md) 1 | An upgrade lets a barred job go on. | [Fixed.](../bugs/an-upgrade-forgot-barred-jobs.md) | |
| upgrades at `0ffce882` 2 | After an upgrade and `umount -f`, a mapping is old. | [Fixed.](../bugs/pages-stay-behind-a-busy-one.md#after-umount--f) | |
| upgrades at `0ffce882` 3 | The last old node's reload fails reads. | [Fixed.](../bugs/a-reload-failed-reads-of-a-growing-log.md) | |
| upgrades at `0ffce882` 4 | So does a reload of several at once. | [Fixed.](../bugs/a-reload-failed-reads-of-a-growing-log.md) | |
| upgrades at `0ffce882` 5 | A reload frees files that are only held. | [Fixed.](../bugs/a-reload-freed-files-that-were-only-held.md) | |
| upgrades at `0ffce882` 6 | A lone node loses its locks under a new name. | [Fixed.](../bugs/a-lone-node-lost-its-locks-under-a-new-name.md) | |
| upgrades at `0ffce882` 7 | Going back to 0.2.0 refuses shared mappings. | [Refused.](../bugs/going-back-refused-mappings.md) | |
| upgrades at `0ffce882` 8 | The manual's restore skips a damaged file. | [Fixed.](../bugs/the-manuals-restore-did-nothing.md) | |
| upgrades at `0ffce882` 9 | `check-config` passes a setting that is dropped. | [Fixed in part.](../bugs/the-operators-files-were-misread.md#a-setting-that-is-glued-to-the-line-before) A name that is set twice still passes. | |
| [fixes of takeovers](a-tester-on-the-fixes-of-takeovers.md) 1 | Overwrites fill a thin disk, and empty the trash. | [Fixed.](../decisions/overwrites-out-of-place.md#thin-disks) | |
| fixes of takeovers 2 | A hung file system above a bind stops the freeing of files. | [Fixed in part.](../bugs/mounts-of-containers-were-not-found.md#what-is-left) A hung NFS mount still does. | |
| fixes of takeovers 3 | A terminal that nobody reads blocks the log. | [Fixed.](../bugs/an-unread-terminal-stopped-a-mount.md) | |
| [the trash and the gateways](a-tester-on-the-trash-and-the-gateways.md) 1 | An unreadable inode in the trash keeps a volume full. | [Fixed.](../bugs/unreadable-records-blocked-the-trash.md) | |
| the trash and the gateways 2 | So does an unreadable bin. | [Fixed in part.](../bugs/unreadable-records-blocked-the-trash.md#what-is-left) `quota set` still fails meanwhile. | |
| the trash and the gateways 3 | 128 unreadable inodes stop the expiry. | [Fixed.](../bugs/unreadable-records-blocked-the-trash.md) | |
| the trash and the gateways 4 | `trash enable` never returns. | [Fixed.](../bugs/unreadable-records-blocked-the-trash.md) | |
| the trash and the gateways 5 | A vetoed folder crashes Samba. | [Fixed.](../bugs/a-vetoed-folder-crashed-samba.md) | |
| [turns on LIO](a-tester-on-the-turns-on-lio.md) 1 | A dead old node bars every mount. | [Fixed.](../bugs/a-dead-old-node-barred-every-mount-on-lio.md) | |
| turns on LIO 2 | Healthy nodes end each other's sessions. | [Fixed.](../bugs/healthy-nodes-struck-each-other-on-lio.md) | |
| [the faster system](a-tester-on-the-faster-system.md) 1 | A file's creator overwrites synced data. | [Fixed.](../bugs/a-dead-readers-row-hid-a-files-creator.md) It stays between two nodes of 0.2.0. | |
| the faster system 2 | Starved nodes beat for ever, and hang the healthy. | [Fixed.](../bugs/a-slow-node-never-beat-again.md) The wait is now 24 s. | |
| the faster system 3 | A change after a cut says `EIO` beside 0.2.0. | [Fixed.](../decisions/waits-of-a-change.md) | |
| the faster system 4 | A look at a hard link in a trash's tree kills its job. | [Fixed.](../bugs/a-neighbours-write-killed-readers.md#every-other-change) | |
| [requests at `2d18e68b`](a-record-of-requests-at-2d18e68b.md) 1 | An open file is freed while the trash stays. | [Fixed.](../bugs/an-open-file-went-before-the-trash.md) | |
| requests at `2d18e68b` 2 | Garbage in a quota takes an open file along. | [Fixed in part.](../bugs/garbage-took-an-open-file.md) Other nodes' garbage still can. | |
| [upgrades at `2d18e68b`](upgrades-and-tools-at-2d18e68b.md) 1 | Mounting a snapshot dooms the original's nodes. | [Fixed in part.](../bugs/a-backup-doomed-the-originals-nodes.md) It still kills one that is stalled just then. | |
| upgrades at `2d18e68b` 2 | Scratch files empty the trash of a thin disk. | [Fixed.](../bugs/scratch-files-emptied-the-trash-of-a-thin-disk.md) | |
| upgrades at `2d18e68b` 3 | A move during a quota's count holds up all renames. | [Fixed in part.](../bugs/renames-of-directories-queue-for-one-turn.md#what-is-left) It still holds up its own node's. | |
| upgrades at `2d18e68b` 4 | A scrub holds a busy file for seconds. | [Fixed.](../bugs/a-scrub-held-a-busy-file.md) | |
| upgrades at `2d18e68b` 5 | `features enable` strands an absent mount. | [Fixed in part.](../bugs/features-stranded-an-absent-mount.md) It still does after a minute. | |
| [clients at `2d18e68b`](clients-and-programs-at-2d18e68b.md) 1 | A workstation's `flock` does not keep jobs out. | [Fixed.](../bugs/a-workstations-lock-missed-jobs.md) | |
| clients at `2d18e68b` 2 | An SMB delete takes a later render. | [Fixed.](../bugs/an-smb-delete-took-a-later-render.md) | |
| clients at `2d18e68b` 3 | A save over SMB loses both versions. | [Fixed.](../bugs/a-save-over-smb-lost-both-versions.md) | |
| clients at `2d18e68b` 4 | Linux's SMB client unlocks before it writes. | [Fixed in part.](../bugs/linuxs-smb-client-unlocks-too-soon.md#before-its-writes) It stays with `nolease`, and through a descriptor for reading. | |
| clients at `2d18e68b` 5 | After Samba's restart, an old descriptor writes into a new file. | [Fixed in part.](../bugs/an-smb-client-outlived-its-lock.md#after-a-restart-of-samba) It stays with `nolease`. | |
| clients at `2d18e68b` 6 | An NFS listing ends early. | [Fixed.](../bugs/an-nfs-listing-failed-in-a-takeover.md#it-ended-early-when-another-node-died) | |
| clients at `2d18e68b` 7 | A takeover kills a reader for a neighbour's change. | [Fixed.](../bugs/a-neighbours-write-killed-readers.md#every-other-change) | |
| clients at `2d18e68b` 8 | The manual lacks a setting of the SMB client. | Fixed. [It has it now.](../../docs/workstations.md#what-clients-see) | |
| [fixes at `03adc536`](a-tester-on-the-fixes-at-03adc536.md) 1 | A read of 2,095,000 bytes sees half of a write. | [Fixed.](../bugs/a-long-read-sees-half-a-write.md) | |
| fixes at `03adc536` 2 | Overwrites of a shared file stall on a full volume. | [Fixed.](../bugs/the-margin-stayed-lent.md) | |
| fixes at `03adc536` 3 | A removed file is linked again after a takeover. | [Fixed.](../bugs/a-removed-file-was-linked-again.md) | |
| fixes at `03adc536` 4 | Overwrites on a full volume free an absent node's file. | [Fixed.](../decisions/overwrites-out-of-place.md#full-volumes) No test shows it. | |
| [the watchdog and the gateways](a-tester-on-the-watchdog-and-the-gateways.md) 1 | A save over SMB reads back the old version. | [Fixed.](../bugs/a-save-over-smb-read-back-the-old-version.md) | |
| the watchdog and the gateways 2 | An SMB open that fails has emptied a job's file. | [Fixed.](../bugs/a-save-over-smb-read-back-the-old-version.md) | |
| the watchdog and the gateways 3 | Mounting a snapshot kills a stalled original. | [Not reached.](../bugs/a-backup-doomed-the-originals-nodes.md) | |
| [old SMB handles](a-tester-on-old-smb-handles.md) 1 | A save that keeps a backup is missed, and lost. | [Fixed.](../bugs/a-save-over-smb-read-back-the-old-version.md) | |
| old SMB handles 2 | A program that rewrites its input loses both versions. | [Fixed in part.](../bugs/a-save-over-smb-read-back-the-old-version.md#what-is-left) One that calls `fstat`, as `sort` does, still loses them. | |
| [the hour on separate machines](an-hour-on-separate-machines.md) 1 | Six reads end short as their mount is killed. | [No fix.](../bugs/a-cached-read-ends-short-before-an-error.md#why-only-linux-can-end-it) | |
| the hour on separate machines 2 | Two shaky machines' nodes are fenced. | [Fixed.](../bugs/a-shaky-machine-was-fenced-early.md) None was in [a second hour](the-hour-on-separate-machines-again.md), but two were at their first stall, as in crowds 2. | |
| the hour on separate machines 3 | Calls take over 30 s on a starved machine. | [Fixed in part.](../bugs/a-starved-machine-held-up-the-farm.md) Others wait 15 s for it. Its own jobs are as slow as it is, and [have waited for minutes](the-hour-on-separate-machines-again.md). | |
| [requests at `23b594c7`](a-record-of-requests-at-23b594c7.md) 1 | On a nearly full volume, an overwrite waits for 1 s. | [Fixed.](../bugs/the-margin-stayed-lent.md) | |
| requests at `23b594c7` 2 | In a shortage of threads, `getcwd` fails for good. | [Fixed in part.](../bugs/a-shortage-passed-for-a-mount-out-of-reach.md) It still does if descriptors are short too. | |
| requests at `23b594c7` 3 | One starved node never gives way. | [Fixed.](../bugs/a-starved-machine-held-up-the-farm.md#two-gaps) | |
| requests at `23b594c7` 4 | A `preadv` of two segments sees half of a write. | [Fixed in part.](../bugs/a-long-read-sees-half-a-write.md#two-segments-were-enough-and-a-scan-kept-writers-out) One of 64 or more still can. | |
| requests at `23b594c7` 5 | After a takeover, `getcwd` is old for seconds. | [Fixed in part.](../bugs/a-successor-caught-up-on-one-directory-only.md) It still can be for a moment. | |
| requests at `23b594c7` 6 | A scan keeps all writers out. | [Fixed.](../bugs/a-long-read-sees-half-a-write.md#two-segments-were-enough-and-a-scan-kept-writers-out) | |
| [upgrades at `23b594c7`](upgrades-and-tools-at-23b594c7.md) 1 | After a removal and a kill, a quota says `EDQUOT` for a minute. | [Tried and failed.](../bugs/a-quota-refused-for-a-departed-nodes-deleted-files.md#what-is-left) The fix made the call wait for that minute, and was taken out. | |
| upgrades at `23b594c7` 2 | So it does for a second after an unmount. | [Fixed.](../bugs/a-quota-refused-for-a-departed-nodes-deleted-files.md) | |
| upgrades at `23b594c7` 3 | After a fence, deleted files push out the whole trash. | [Fixed in part.](../bugs/the-trash-went-for-spared-files.md) They still can if no successor comes. | |
| upgrades at `23b594c7` 4 | Without `--rejoin`, a death costs a part of the trash. | [Fixed.](../bugs/the-trash-went-for-spared-files.md#a-dead-nodes-ledger) | |
| upgrades at `23b594c7` 5 | With the first fix of 3, a writer waits for over a minute. | [Fixed.](../bugs/the-trash-went-for-spared-files.md#fix) That form was taken out. | |
| [clients at `23b594c7`](clients-and-programs-at-23b594c7.md) 1 | Over SMB, a link that was pointed elsewhere leads to the old file. | [Fixed.](../bugs/a-save-over-smb-read-back-the-old-version.md#more-ways-to-the-old-handle) | |
| clients at `23b594c7` 2 | So does a name whose backup is open. | [Fixed.](../bugs/a-save-over-smb-read-back-the-old-version.md#more-ways-to-the-old-handle) | |
| clients at `23b594c7` 3 | An NFS client puts old bytes back. | [No fix, by one argument.](../bugs/an-nfs-client-puts-old-bytes-back.md) | |
| clients at `23b594c7` 4 | An SMB listing ends early at a cut. | [No fix.](../bugs/an-smb-listing-ended-early.md#a-cut) | |
| clients at `23b594c7` 5 | One program's unlock over SMB ends another's lock. | [Fixed.](../bugs/a-workstations-lock-missed-jobs.md#another-programs-unlock-ended-the-flock) | |
| clients at `23b594c7` 6 | A time that lies ahead hides changes over NFS. | [Fixed.](../bugs/a-time-ahead-hid-changes-over-nfs.md) | |
| clients at `23b594c7` 7 | An SMB listing hides damage. | [Fixed in part.](../bugs/an-smb-listing-ended-early.md) It can still leave out a link to a damaged file. | |
| clients at `23b594c7` 8 | Over SMB, `cp` by a linked directory empties its source. | [Fixed.](../bugs/a-linked-directory-hides-that-two-files-are-one.md) | |
| [fixes at `15f29581`](a-tester-on-the-fixes-at-15f29581.md) 1 | `mmap` with `MAP_POPULATE` never returns at damage. | [No fix, by one argument.](../bugs/a-populated-mapping-never-returns-at-damage.md) | |
| fixes at `15f29581` 2 | A fix for the trash frees a file that is open. | [Fixed.](../bugs/the-trash-went-for-spared-files.md#fix) That form was taken out. | |
| fixes at `15f29581` 3 | With the next form, a writer on a thin disk waits for 65 s. | [Fixed.](../bugs/the-trash-went-for-spared-files.md#fix) The tester's program waited 21 s afterwards. No test shows it. | |
| [gateways after `23b594c7`](second-readings-and-gateways-after-23b594c7.md) 1 | An SMB copy onto a moved file empties it. | [Fixed.](../bugs/a-save-over-smb-read-back-the-old-version.md#more-ways-to-the-old-handle) | |
| gateways after `23b594c7` 2 | An `flock` over SMB outlasts a child that has inherited it. | [Not reached.](../bugs/linuxs-smb-client-unlocks-too-soon.md#at-anothers-close) It came with the fix of a lost lock. | |
| gateways after `23b594c7` 3 | A removed name takes a write, while its file is open under another. | [Not reached.](../bugs/a-save-over-smb-read-back-the-old-version.md#what-is-left) | |
| gateways after `23b594c7` 4 | With nested shares, a good name says `EBADF`. | [Fixed.](../bugs/a-save-over-smb-read-back-the-old-version.md#more-ways-to-the-old-handle) | |
| gateways after `23b594c7` 5 | An SMB save just after a job's empties the new file. | [Fixed in part.](../bugs/a-save-over-smb-read-back-the-old-version.md#what-is-left) After a job's delete it still fails, and leaves an empty file. | |
| gateways after `23b594c7` 6 | A rotated log gives errors over SMB. | [Fixed in part.](../bugs/a-save-over-smb-read-back-the-old-version.md#more-ways-to-the-old-handle) It still does under its new name. | |
| [the hour of `torture`](the-hour-of-torture-at-23b594c7.md) 1 | Renames wait for over 30 s, and the hour is abandoned. | [Fixed in part.](../bugs/renames-of-directories-queue-for-one-turn.md#under-overload) They still can on an overloaded machine. | |
| [the last runs](final-runs-after-23b594c7.md) 1 | On a starved machine, an open file keeps its old path. | [Not reached.](../bugs/a-repeated-rename-was-missed-under-starvation.md#an-open-file-keeps-its-old-path) | |
| the last runs 2 | There, a racing rename says `ESTALE`. | [Not reached.](../bugs/a-repeated-rename-was-missed-under-starvation.md#a-rename-says-estale) | |

## The older reproducers

231 more are of bugs that had been fixed before `13624fb9`, or of K62. They ran on the same build, and no fixed bug has come back.

| Cases | Outcome |
|--:|---|
| 199 | Not seen |
| 1 | **Fires:** K62 |
| 5 | Need an overlay's upper layer, which is refused. One counts that as its bug. |
| 13 | Need `--writable-mappings`, and are not seen with it. |
| 2 | Need that too, and then give no verdict: they expect a job to be barred, and it is killed. |
| 6 | Expect a lock to be lost, which now comes back. Three were changed so that a rival takes it, and their jobs were killed, as they must be. |
| 2 | Wake a stopped node, which is now killed. Without that step they are not seen. |
| 3 | **Not run:** two need a build of `4eb8f01`, and one Python's module for LMDB. |

## What the listing found

- [History 8](../bugs/a-read-error-at-a-takeover-ended-the-mount.md) had never been fixed. Its program had only stopped showing it.
- The programs for SMB need Samba's module, and two showed their bugs until it was installed. The table has the runs with it.
- Four open bugs were only in the journal, and are now among [the rare bugs](../../tests/known-bugs/rare.md).
