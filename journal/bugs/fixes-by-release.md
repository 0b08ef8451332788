# What each release fixed, and what that cost

Each bug has [a file of its own](../README.md#bugs). [CHANGELOG.md](../../CHANGELOG.md) has only what a user must know.

## Since `4eb8f01`

This is the release 0.2.0.

**To upgrade:** restart one node at a time with the new release, and then run `allmend features enable URL all`. Until then you can go back,
and the fixes that name a feature are not in effect. A new volume has all features, so `4eb8f01` cannot open it.

- A node that was paused during `umount -f` could exit with 0 though stores to mappings were lost.
- `mount -a` failed for a line that was mounted already, if its URL had no port.
- A crash in a scattered write no longer takes back space that `FALLOC_FL_KEEP_SIZE` had set aside.

- After all nodes had died on a full thin disk, a mount could wait for ever, or fail, for want of room to replay. It now takes the storage of the empty journals, and needs no `fsck` first.
- `scripts/test` no longer fuzzes or tries the known races. Run `scripts/soak` for those.
- A URL whose portals lead to different LUNs is refused, with both names. Take out the wrong portal.
- `--volume ID` refuses any other volume. Add `ALLMEND_VOLUME=ID` to `/etc/allmend/NAME.conf`, or `volume=ID` to `/etc/fstab`; `allmend status` prints the ID.
- A node uses two paths, on different controllers, and keeps the others as spares. To use more, give `--disk-paths N`.
- On Linux's LIO a node uses one portal group, and leaves a lost one only after `--disk-command-timeout`. For a quick failover, give LIO one group with several addresses.
- Controllers that share a portal group tag, as SCST's do, take over from each other. Reads no longer wait for commits there.
- A second line in the CHAP file demands mutual CHAP. Set that secret on the array first. `allmend up` makes both secrets, in `DIR/chap`.
- Logins accept challenges in base64, answer the target's proposals, heed Time2Wait, back off from a refused secret, and fall back to a discovery session. Commands back off from ABORTED COMMAND and BUSY.
- `getcwd` and `..` follow a moved directory although jobs keep its parent busy, and that `rename` no longer takes 2 s. If one slow call keeps the parent
  locked, `getcwd` in and below the directory says `ENOENT` until that ends, where it showed the old path. Try again.
- `fstat` of a FIFO or working directory that another node has removed says `ESTALE` if no node remembers its last attributes. It showed old ones. Take that to mean "removed".
- A watch or a semaphore on a file that was found while another node was slow keeps working, also in a sticky directory. A second user's `O_PATH` open of it now waits for that node.
- `linkat` of an `O_PATH` descriptor works after its name was removed, if the file has another.
- A call that failed with its node can no longer change its directory's times afterwards. A `rename` no longer says `ESTALE` because a lookup was slow, or because [its source was taken for its target](a-renames-source-was-taken-for-its-target.md).
- **Nodes now take turns at a SQLite database in WAL mode,** which could lose a confirmed commit when a node died. A connection waits while another node has one open, and fails after 10 s. Close connections when idle, or use a rollback journal.
- On a busy node, an unlock or a directory's `fsync` confirmed stores to mappings that a crash then lost, a store undid a later `futimens`, and a program that had ended gave `ETXTBSY`.
- An unlock now says `EIO` if its node was fenced before the stores to that file were durable.
- A `close` that waited for a silent node kept the stores to all other files from becoming durable.
- A directory's `fsync` no longer fails for another file's lost write. To learn of that, check the file's own `fsync` or `close`.
- A job that truncated a file and then hung elsewhere, or a punch during a stall of the disk, stopped readers for 10 or 20 s and killed them with `SIGBUS`.
- `FALLOC_FL_ZERO_RANGE` beside a truncate no longer stops a file for 10 s. It says `EOPNOTSUPP` in a few more such races: call again, or write zeros.
- A stall of the disk took two threads for each dirty mapped file, and a node stopped if it could not start one.
- An append of more than 256 segments could be written twice, or make the next write vanish. If its rest takes over 3 s and another write comes between, it now returns a short count: check the count.
- The packages set `fs.fuse.max_pages_limit = 2304`, with which every write of up to 1 MiB is atomic from Linux 6.13. Mount again to use it. Without a package, set it yourself.
- The close of a file that is registered with io_uring confirms its writes although the program has an ordinary descriptor too. Each such write costs a commit, so do not register files that need speed. Each `O_DIRECT` write takes about 50 µs more.
- A `read` or `stat` of a file that is mapped for writing no longer loses what a read or `process_vm_writev` is copying into the mapping. Other nodes ask the mapping's node, at a round trip each: open files `O_RDONLY` to map them for reading.
- A read by io_uring that had long ended could be made again, over synced stores. A worker's read into a mapping that has lost pages now says `EIO`, unless it has `IOSQE_ASYNC`.

Mounts and rights:

- **`syncfs` is durable on root's mounts from Linux 6.18,** and `sync` no longer gives up after 100 s. Such a mount has the type `fuseblk.allmend` and the device `7:N`. `/etc/fstab` needs no change, but add that type wherever you match `fuse.allmend`, as in `updatedb.conf`. Its directory in `fusectl` is `7 << 20 | N`. `umount` now waits for the node, so give `-f` if that is paused or has no disk. See [the mount's type](../../docs/operations.md#the-mounts-type).
- A check of permissions waits until the kernel has another node's `chmod`, and fails with `EIO` if that takes over 30 s. It used to go on after a second.
- A file keeps its capabilities when a mapped page is written back or a stranger's `chown` is refused, and its `trusted.*` attributes when an overlay copies it up for a container. Root of a user namespace keeps set-group-ID as on ext4.
- A mount from `/etc/fstab` leaves its directory immutable if it fails, or if its node is stopped by a signal, so that no job writes to the local disk. The next mount undoes that, and so does `chattr -i`. `umount` leaves it open. `allmend mount --seal` does the same.
- **A node that may not see every caller serves only its own user,** and logs what it lacks. `user_allow_other` has no effect any more. Before you upgrade a node that serves several users, run it as root; in a container, add `--cap-add SYS_PTRACE --cap-add DAC_READ_SEARCH`, and `--pid host` if its jobs run outside. See [single-user mounts](../../docs/install.md#privileges-and-containers).
- `allmend check-disk URL` tries what fencing needs, and counts how many nodes fit. `mkfs` refuses an array that refuses resets, that lets no login end another's session, or that is thin behind a volatile cache. Volumes that exist still mount; check their array when they are next unmounted.
- A dead node's write could land after its recovery on a target whose PREEMPT AND ABORT does not wait, such as FreeBSD's. A fence now needs a login under the dead node's names, or a reset, and a failover with writes in flight resets the LUN. Allow both at the array: without them a recovery can take `--disk-command-timeout`. FreeBSD and TrueNAS are used through one portal group, as LIO is.
- With the feature `drain-marks`, no write that a lost controller holds lands after its node's fence when the array gives old keys back, and `allmend fence` needs no reset merely because it has just logged in.
- A reboot of an LIO target stopped every node until `fsck`. Mount an existing volume once with this release before the next reboot.

Mappings:

- From Linux 6.17, a store past the end of a mapped file no longer enters the file when its node extends it.

A silent or dead node's kernel:

- Mappings showed old bytes if their node died or was cut off with gigabytes, or tens of thousands of files, mapped. With `stated-leases`, a change to those files now waits until the pages are gone, for at most 20 s,
  and a node keeps at most 18 GiB of pages of open files. Each node's watchdog listens on a free port; let nodes reach it, or that wait is always the longest.
- On a disk that took over 0.5 s, mappings could show old bytes. Now no page is read in without a lease. Enable `stated-leases`, which lengthens the lease on such a disk: without it, page faults wait until the disk is faster.
- On a paused node, `sendfile`, `splice` and asynchronous reads found a file's old end. They now wait, if the node has `CAP_SYS_ADMIN`. After `umount -f`, every read fails with `EPERM`, where `read` gave `ENOTCONN`.
- A `SEEK_END` that got no processor for 10 s while its node was killed returned 2^62.

Fences, stops and leaving:

- [An `unlink` or `mkdir` succeeded though its commit had failed](unlink-succeeded-though-its-commit-failed.md), as its node learned of a fence.
- In that instant [a read could give zeros](a-stopped-node-read-around-its-own-write.md) for its own node's write. It now fails.
- [A node that woke fenced answered `statfs`](a-fenced-node-answered-statfs.md). `df` now waits while the disk is away.
- Calls hung for good on [a fenced node that could not reach the disk](a-fenced-node-could-not-hear-of-its-fence.md).
- [A leaving node never finished unregistering](a-leaving-node-did-not-unregister.md) if one path was dead and the other in standby, or if its last became unavailable.

Other calls:

- A `chown` or `rename` that was under way [showed on another node before it showed on its own](a-change-showed-elsewhere-before-at-home.md). Each recall now costs a `GETATTR`.
- [A file handle was stale though its file existed](file-handles-do-not-last.md). The fix makes the first lookups of [tens of thousands of links to one file](../checks/a-new-user-at-da52e03c.md#many-links-of-one-file) slow.
- On Linux 6.18, [io_uring read the same bytes again and again](a-ring-read-on-from-its-start.md) across a file's end.

In features that are new in this release:

- [A punch stored a garbled read, and gave it a checksum](a-punch-stored-a-garbled-read.md). A punch now reads its edges twice, and so does a scrub the blocks that it gives sums to.
- With `--rejoin`, a deleted file that a job had open gave `ESTALE` if [the node that was sparing it was upgraded or replaced](a-new-process-forgot-whom-it-spared-for.md). It still can if that node is mounted afresh.
- A mount hung if [its successor was fenced while it took over](a-fenced-successor-did-not-end.md). [An upgrade could stand for 10 s](a-hand-over-stood-for-ten-seconds.md), and was then refused.
- [A barred job's read said `EPERM`](a-barred-jobs-read-said-eperm.md) for `EIO`. For a minute after a fence, [deleting made no room under a quota](a-quota-stayed-full-after-a-fence.md).
- [A call waited half a second](a-made-name-was-waited-out-as-absent.md) after its own node had made a name that the kernel had taken for absent.
- [A restore from the trash never ended while nodes kept dying](a-restore-waited-for-the-deaths-to-end.md). Searches on different nodes now take turns.
- `trash restore --to DIR/` made a file of that name. `top` counted the bytes that reads asked for, and not those that they got.
- [Many mounts on one machine started slowly](../decisions/crowds.md), since each looked at every loop device in use.
- Two new files of one node [set off a prefetch](../decisions/fresh-files.md#what-it-costs-farm) of another node's old ones. One long wait ended the polling for a lone caller, which [slowed small writes](../decisions/slow-writes.md).

## Since `548bb41`

Data that could be lost, and answers that could be wrong:

- A killed `mv` or `rm` could take effect later, over a file that was saved since.
- Synced writes could be zeroed by a store to a mapping, cut off by a failed asynchronous write, or overwritten by `RWF_APPEND`. Reads could give zeros past a file's end.
- What was made, truncated or written through a direct descriptor of io_uring was not durable when that had been closed.
- A read by io_uring into a shared mapping was lost if its ring looked idle or lay in the program's own memory, or if it was linked. A linked `RWF_APPEND` overwrote appends.
- Stores to mappings were lost when a node left. A dead or fenced node's mappings showed old bytes.
- Stores to a mapping died with their node after their lock had been given up, so SQLite in WAL mode lost commits. Giving up a lock on a mapped file now costs a sync of its node.
- A `flock` that only a mapping kept outlived its job.
- A file that was found while another node was slow got a second inode, so that watches went deaf and semaphores did not wake.
- An `inotify` watch went deaf once the kernel had dropped the dentries above its file.
- A program that had ended gave `ETXTBSY` to a writer who used another of its names.
- The write-back of a store undid a later `utimes`.
- A reader with many mappings of long paths made its node take gigabytes.
- A read into a shared mapping was lost if a 32-bit program made it. A 32-bit program's `RWF_APPEND` overwrote appends.
- A directory was found under its old name, or said `ENOENT`, `ESTALE` or `EBUSY` for no reason. A working directory now follows another node's move.
- `getcwd` could fail just after another node had exchanged two directories, or had moved one while this node was slow. A rename now waits up to 2 s for such a node, instead of 0.2 s.
- `fsck --repair` removed sound files that it could not read, or whose group was zeroed. `mkfs --force` and `fsck` took a mounted volume.
- A mounted copy of the disk joined the original's nodes, and changed the original's files.
- A `mkfs` that was delayed, even without `--force`, destroyed the volume that another had made meanwhile.
- Nodes went on when their disk was put back to a snapshot, and destroyed it. They now stop.
- A fenced node could write if the array brought its key back.
- A write that a hung controller held could land after its node's fence, if the node was fenced or lost its registration while it waited for that write.
  It also could if a controller restarted with an older key, or, with three paths, if a change of key came late. A dead node that lacks a path now costs a reset if its fencer has logged in since it lost that path.
- A fenced node's write could land late on LIO, or if its fencer died. A dead node's rename could land after a successor's save.
- `..` in a directory that another node had moved led to the old place. `link` missed a file that had a name. A file handle from another mount opened another file.
- `RWF_APPEND` by AIO or io_uring overwrote appends, and a scattered append was torn. One `truncate` could cut two files.
- Buffered writes were lost on a full thin disk. After a repair, a file could show another's bytes.
- A large write that a full thin disk refused could have overwritten old bytes. One that the reserve cannot cover now writes its new blocks first. A refused `fallocate` of a small file was left in the disk's cache.
- The kernel checked no permissions, so `fs.protected_symlinks` and its kin did nothing, and refused calls did harm. Both the kernel and the node now check.
- `sync` returned with nothing durable. A crash could leave half of a punch, and `FALLOC_FL_ZERO_RANGE` could erase bytes and then say `ENOSPC`.
- `ENOSPC` was said on a volume with room, for a long attribute, a deletion, or space set aside by `FALLOC_FL_KEEP_SIZE`.
- `rm` said `ENOSPC` for files that a silent node had only read. At the limit on deleted open files, a call now waits for that node to wake or be fenced.
- `SEEK_END` could give an old size, or one that a crash took back, mostly just after a `chmod`. It could give 2^62 as its node was killed.
- A read could show a write without a store to a mapping that had come before it.
- `ENOSPC` was also said if a node was suspected for a moment while space lay behind a slow lock. Renaming a directory to its own name could say `ESTALE`.
- An interrupted punch kept its blocks if the file was then renamed or had no name, or the volume was repaired.
- A crash in a long write-back took back space set aside by `FALLOC_FL_KEEP_SIZE`. An inode has a new flag for that, which earlier releases ignore, and such a file keeps the blocks of an extension that is undone.
- A file that another node had removed gave `ESTALE` or old attributes to `fstat`. A new owner was refused through an old descriptor. A program could start while another node was writing it.
- In a stall, an open file could be judged by the mode from before another node's `chmod`. If its size has changed too, `stat` and checks now wait for its lock.
- A sticky bit that another node had cleared still refused `fsetxattr`. `chown(-1, -1)` left a program's set-ID bits.
- `linkat` of an open file said `ENOENT` after one of its names was removed. Removing an open file now costs a look at it, and about 0.25 s at most if it has another name.
- A file whose hole could not be finished, for a bad sector, took no write even past that hole.
- An open directory that had been removed said `ESTALE`.
- An `fcntl` lock outlived its job if the descriptor was closed during the wait for it.
- `tar --sparse` archived zeros for a file that had just been filled through a mapping. One mapped file that waited for a silent node kept the stores to all others from the disk.
- A write to an executable file could stay in memory for as long as a node that had it open was silent. Opening such a file to write or run it now writes its buffer back.
- After `umount` and a new mount at once, the old node could unmount the new one, and jobs saved into the bare directory.
- A truncate left a capability that another node had set. After another node's truncate, a reader's `FIONREAD`, and its locks that count from the end, went by the old size.
- Root of a user namespace was refused `chmod` of a file whose group was not mapped, and his truncate kept set-ID bits.
- `up` and `mkfs` formatted a volume whose first sector was zeroed, if its disk had been enlarged. A disk whose ends were wiped by hand now takes `--force`.
- `up` ended with status 0 after it had to kill nodes. It now names them and fails.
- A repair named only the first 100 files that it removed. Its report, and its memory, now grow with damage that costs data.
- The write that followed a short `writev` of many segments could be dropped.
- `allmend up` formatted a volume whose start was wiped, if it enlarged the disk. It ended with status 0 though a node had failed to leave.

Hangs, and nodes that stopped:

- A full volume with a mapped file, a leave on a full volume, a full thin disk, and single unreadable sectors.
- A slow node, a slow or stuttering disk, a wrong MTU, a held write, a slow command, and a full table of registrations.
- If a paused node's fencer died, the next could wait another 3 s. It still does if a tool or a mount without a slot has a key just then, since that may be the fencer.
- A node that knew of its fence and then lost the disk did not exit until the disk was back.
- `allmend grow` fenced paused nodes, whatever their `--fence-after`. It now waits for them, and refuses if it cannot reach a node that lives.
- An unwritable view or copy of the superblock locked the volume for good. A repair now gets it back, and a node that cannot write the view for 45 s on end stops.
- A repair that rebuilt a coordinating sector could fence nodes that had just mounted. It now marks the volume first, at the cost of one more write of the superblock.
- Any user could stop a node, by links, colliding names, one `setxattr` or asynchronous writes. A wait for `flock` could starve.
- In a failover, one node's reset of the disk led to a storm of them. A node that waited for a held write of its own recovered no dead node meanwhile.
- A node that lost both controllers held its locks for 90 s, and an array that refuses resets stopped the farm for 3 minutes.
- On such an array, a failback could end a healthy node's mount. A path that comes back in standby in the midst of its drain now costs one more drain, so that its node's fence needs no reset.
  So does one that stays down. A node that waits in place of a reset can move to a third controller, where that wait begins anew.
- A hole with an edge in a sector that could not be written stopped every change of its file. Such a punch now fails, and changes nothing.
- A repair on a full thin disk left a volume that nobody could mount. It now stops between two rounds and lets nodes mount. Each round reads the bitmaps once more.
- With garbled reads, the repair of a damaged view said that the volume was mounted. It now reads each heartbeat until two reads agree.
- A node that lost its lease in a `sendfile` of a file that had been shortened could stop that file for 30 s on all nodes.
- A killed job waited for a silent owner. Tangled moves of directories starved, and so did `sendfile` beside appenders.
- One slow write of a deleted inode kept its node from getting space. A node whose pool is spent now trades with a group before it waits for what it has freed.
- A killed job waited behind a walk of its node's own. A full thin disk that could not flush stopped recovery. Jobs starved the node that served them.
- On a full thin disk, fast overwrites or a large `rm` hung a node, and a deletion from an idle node made no room for 14 s, or for hours at a low `--unmap-rate`.
- After all nodes were restarted on a full thin disk, every change could hang for good. Changes there now wait for one UNMAP in each mount.
- A burst of writes on a flaky link to the disk could keep a node's heartbeat back, until it was fenced.
- In a rolling upgrade, a `chown` or an `open` could wait for an older node for ever.
- A node aborted if it could not write its log.
- Punches and page faults in two mapped files stopped both for 10 s.
- A truncate by io_uring beside an `mmap` hung the file on every node.
- A mount just after `umount` failed if its port was fixed. It now waits for the port, so one that stays taken is refused only after 30 s.
- After an interrupted growth, `fsck --old-size` refused the only copy of the superblock.
- After all nodes had died on a full thin disk, `fsck` could find no room to replay a journal. It now takes the storage of the closed ones.

What that costs:

- **Throughput is less than half, and the render farm's mix makes two fifths of its old rate:** [the figures](../checks/speeds-up-to-4eb8f01.md#what-the-fixes-cost).
- Every `read` goes to the node and the disk: a repeated 4 KiB takes 50 to 100 µs, where it took 1. Every component of a path is a request, and so are its permissions. A directory's rename asks every node that has it cached.
- The first write through each descriptor costs a look at its caller. Each write through a direct descriptor of io_uring costs a commit, as does a ring's write through a descriptor whose mount its program cannot see. So does a ring's create or truncate, and its write on a node that may not trace it.
- In a program with a shared writable mapping, a read by io_uring that meets a write-back is made again, up to eight times. A recall can wait 0.35 s for each try.
- **Before Linux 6.6, no file can be mapped shared** (`ENODEV`).
- The refusal of a lock can wait up to 5 s for a read-ahead, if its holder has closed a descriptor of the file.
- The kernel caches no attributes of a file that it first found while another node was slow to give it up.
- On a killed node's mount, `sendfile` finds a file's old end until a seek in it that has been answered has run, for up to 10 s.
- `ETXTBSY` through another name of a file takes from 0.25 to 5 s.
- `utimes` of a file that is mapped for writing on that node waits for its dirty pages.
- `io_submit` returns only when its transfers are done. A file can have 262,144 links.
- A punch with an edge in a written block writes that block twice, and may wait for one more commit.
- The first call from a new node waits until the disk has listed its key.
- A read of a mapped file is made twice if its node changes the file meanwhile. After a change of view, a true `ENOSPC` takes two more rounds.
- A node that lags for 12 s is fenced. A call that waits for an unreadable sector fails with `EIO` after 10 to 30 s.
- A repair stops with status 8 at a sector that it cannot read, unless `--lost-sectors` names it. Nothing mounts until an interrupted repair has been finished.
- A mount on a thin disk writes a reserve, of up to 128 MiB when busy, and buffers new data up to a quarter of its journal. Freed space returns after about a second.
- A change that a directory's owner makes for another node takes one more round trip. A walk through a directory asks its owner, and passes a silent one only if the node may read its callers' kernel stacks, or for some calls.
- A `chown` tells other nodes and waits for them: `chown -R` over what they have cached is about twenty times as slow.
- A `chmod` that clears a directory's sticky bit waits for other nodes as a `chown` does.
- A removed directory that is open counts among the deleted files that are still open, whose number is limited.
- A caller that the node may not trace gets `EBADF` if it closes a copy of a descriptor through which it is waiting for an `fcntl` lock.
- Each `stat` of a file that is all hole is a request, and it shows one block while it is mapped. `msync` does not wait for other nodes to hear of an extension that has yet to return.
- A node of root's runs at nice -10, and holds a loop device. Anybody's `sync` on its machine waits for it, for up to 115 s if it is paused.
- After a reset of the disk, a node waits up to 100 ms for its last answers. The fence of a node that is waiting for a lost path's write always takes a reset.
- A node that no portal answers for 18 s, while others are served, loses its mount.
- A node that leaves while jobs use its mount makes the bare directory immutable until they let go.
- A truncate that shortens a file waits for a `stat` on each node that has it open, which makes a save with `O_TRUNC` three times as slow.
- The protocol is version 8, and versions 4 to 7 are still spoken; several fixes hold only between nodes of version 8. The format has new feature flags, which only a repair sets, and an unfinished hole is recorded in spare bytes of its inode.

## Before that

Data that could be lost, and answers that could be wrong:

- A store to a shared mapping could undo a synced write to the same page. Mappings are now coherent between nodes.
- Two nodes could win the same `rename`, and a former owner could change a file's mode. The node now checks permissions itself.
- Asynchronous reads, `sendfile` and mappings could miss another node's append.
- Repairing a damaged journal could overwrite blocks that had been reused. A sector that cannot be written is now replaced by a spare.
- A user could forge metadata with the contents of a file. Metadata is now sealed with a key.

New:

- Several paths to the disk, with ALUA and digests. Free space goes back to a thin disk.
- A directory that many nodes change has one steady owner, which serves every change.
- A silent node loses its shared locks with its lease, and keeps its mount.
- Locks, inodes and small files are prefetched in bulk for a walk through a tree.
- Read-only and subdirectory mounts, `O_TMPFILE`, times of birth, `FALLOC_FL_ZERO_RANGE`, and an RPM.
- A killed program leaves its call within a second, and root can remove a name whose inode is damaged.
- `scripts/measure` is now `allmend measure`.

Given up: the kernel no longer checks permissions, so [a few checks](../../crates/fuse/README.md#what-fuse-cannot-give) that it makes without asking are not made, and a
node refuses to mount where it cannot see its callers in `/proc`.
