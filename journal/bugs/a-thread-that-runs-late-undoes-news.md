# A thread that runs over a second late undoes what its kernel has been told since

Fixed for sizes and for timeouts. **Outside** for a size that a silent node must lower, during two truncates that cross, and for a timeout where both the node and its watchdog stand still: [the proofs](#what-is-left).

## How it showed

The simulator keeps a thread off the processor for at most 0.1 s. With `ALLMEND_SIM=stalls,hot,new` it is up to 3 s, and 2 seeds of 1,500 failed.
In one, a truncate returned 2.9 s after its reply. Other nodes had extended the file meanwhile, and its machine went by the smaller size. The other, a read that gave zeros past the end, was not traced.
Without `hot`, one seed also had a `stat` answered from the cache of a node that had been recovered (`fuse_time_to_jiffies` starts a timeout when the thread runs).
A thread of the node's own that is as late can leave an open file with an old mode, by which the kernel then judges. For any other file the node waits ten seconds.
Only the late timeout has been seen on a real mount.

## Cause

The kernel acts on a reply in the thread that asked, whenever that next runs, and stores a truncate's size however old it is (`fuse_do_setattr`). So the node holds later news back until
the thread has run. But a receipt counted as in after a second, whatever had become of its thread, and a writer was followed for no longer.

## Fix

No time makes a receipt come in (`cache/receipts.rs`). It takes a sign from the thread, or a look at it, and a thread that waits for a processor is waited for however long that takes.
With [the next bug](a-sleeping-truncator-erased-a-store.md) mended too, 4 of 6,500 such seeds failed, where 7 of 1,500 had. Two of them ended in `EIO`, one was about an owner, and one in `SIGBUS`.
There a notification and the node's look at its effect were both late, and the size was taken for raised. A look that gets no answer then counted after ten seconds, and now never does: it waits for no page, so it ends once it has a processor.

### Across a takeover

A review saw that a successor gave all of a dead node's replies 0.2 s. A writer that ran later still raised a size which the successor had put right.
The inode's record now names the thread that has been sent a new size, until its receipt is in, and the successor takes that receipt over. The word was unused, so the layout is the same.
A starved thread can now hold up the takeover, until it has run. `a_successor_believes_no_size_until_…` tests it against a model of the kernel: it has not been seen on a real mount.

### A size that must be lowered

A truncate gave each node a second, and that node made one try. A starved one missed the second. **A healthy one missed the try,** which nobody had seen: the end of any write makes the kernel discard the reply to a `stat` that is under way.
Beside four threads that wrote without pause, `FIONREAD` gave the old size after 18 truncates of 20.

Now the node tries until its kernel has no more than the file's present size (`cache/lowering.rs`), and the truncate waits for that. It gives up, after a second as before, only for a node that is silent. An `open` that has overlapped a truncate waits in the same way, and so does a truncate for the file's other names.

| Option | Outcome |
|---|---|
| Wait without limit, and no more | [2 of 400 seeds hung](waits-gave-up-and-went-on.md#each-of-the-five-was-made-to-wait). My guess is that truncates crossed, which was not traced. So a node answers at once while a truncate of its own is waiting in the same way. |
| Repeat the `stat` and let the writes run | Right, but each truncate beside those four threads took about 0.1 s, and nothing bounds that. |
| Have each write wait up to 0.1 s once the first try has failed | The first fix. It did nothing for `fallocate` and `copy_file_range`, during which the kernel takes no size, so those were not waited for. And a write that the truncate had cut off raised the size again afterwards, for good. |
| **Lower the size with the inode's lock held** | Chosen, for an inode that has a writer. The node seeks in it, and leaves that request unanswered for up to a second. That waits for the call that has the lock, even if its request has yet to come, and keeps the next out. A `chown` that has the lock may be waiting for the truncating node, so it counts in place of the seek. |
| Wait for that lock without limit | My first try. 2 of 1,800 seeds with `hot,cached` hung: a `rename` had one inode's lock, and waited for that of the truncate. So after a second without a write, the node does without the lock. If the holder was an append that had yet to send its request, that says `EINTR`. To fail every write past the cut meanwhile failed right ones, in 3 seeds of 2,500. |
| Lower the size by the one in the message, without the file's lock | Not built. It could undo a later extension, whose news may have come first. |

### During an upgrade

A node that hands over lowers no size, and was given a second. Now it does not answer until the hand-over is called off, or at all if it leaves. Its trustees have the file pinned by then, and answer once the successor has it pinned.
The truncate looks at the pins again after each round, and starts over if a node has gone or come. The successor answers when it serves. If none comes in 30 s, the machine counts as silent.

### A timeout that starts late

`fuse_time_to_jiffies` adds a timeout to the time at which the thread runs. A node that runs has the kernel discard such a reply, or waits for the thread. If the thread slept through a whole recovery, `fstat` could show old attributes for one timeout.
A real mount showed that in 8 tries of 8, and in none since: a real-time thread kept the caller off its processor while its node was paused and another set the file's time. That is no test, since it must win a race.
By the code it was worse for a name: a dentry that got its timeout after the successor had expired it was believed for an hour. Three rules end both (`cache/grants.rs`):

1. The reply to a `LOOKUP` gives attributes no timeout.
2. The inode of any other reply stays on the watchdog's board until the thread has run, and is expired when the lease ends. Its caller holds that inode, so the notification finds it, and the kernel discards the reply. No name is used without its directory's attributes.
3. A reply that gives a dentry a timeout stays in the tables as long. The successor waits for those threads before it expires the names, and takes the absent ones over as doubted.

| For a lookup | Requests for an operation of `farm`: flat out; with `--warm` | Outcome |
|---|---|---|
| As before | 4.06 to 4.09; 4.53 | |
| Expire the inode again and again until the thread has run | Not built | It leaves the time between two tries. |
| No timeout in the first reply for an inode | 4.14 to 4.20; 4.58 | Not exact. The kernel may have dropped the inode while its `FORGET` is still queued, and then makes it from a later reply. |
| **None in any** | 4.17 to 4.32; 4.65 | Chosen. It also removes the special rules for a first reply. |
| Have the watchdog make the kernel evict some inode | Not built | From 6.13, and in Debian's 6.12, that invalidates every inode that a reply under way will make (`evict_ctr`). It would cost no request, but needs a probe, and 6.1 lacks it. |

The figures are of three runs on 4 nodes, and of one at 625 operations a second on each of 2. The rates were lost in the noise of a busy machine. A load that meets each file once [pays about a tenth more requests](../decisions/gates.md#what-each-rule-gains).

## What was tried

A thread in another PID namespace cannot be looked at. So [it is refused](../decisions/single-user-mounts.md#callers-outside-the-pid-namespace) whatever stores a size or attributes. On a mount of an earlier release, which goes on with an alert, it gets 0.2 s.
The node cannot wait without limit for a notification or a `stat` of its own, since either may be asleep on a page that waits for the node.

## What is left

By [the terms](../decisions/what-counts-as-outside.md), from the sources of Linux 6.1 and 7.3.

**A size that is too large: only Linux.** `FIONREAD`, `statx` with `AT_STATX_DONT_SYNC`, an append's offset and a lock from the end read `i_size` before any request. No notification lowers it: `fuse_notify_store` only raises.
It takes a reply, which a thread on that machine must ask for and then store (`fuse_change_attributes`). If the node's threads get no processor, nobody does. To wait for a silent machine, which may never run, is term 2.

**Two truncates that cross: only Linux.** Nodes A and B have a file of 1,000 bytes open. Each cuts it to 100, and both kernels have sent their requests before either is answered.

1. `fuse_do_setattr` sets `FUSE_I_SIZE_UNSTABLE` before it sends the request, and clears it only once it has the reply. It holds the inode's lock throughout.
2. Meanwhile nothing else lowers `i_size`. Of the places that write it, `fuse_change_attributes` and `fuse_read_update_size` test that bit, those for an atomic `O_TRUNC` can only set 0, and the rest only raise it. So each kernel has 1,000 until its own truncate is answered.
3. Say A's is answered first. Its caller returns, whenever it runs, and the node cannot hold it. B's thread may run any time later.
4. In between, a second thread on B gets 1,000 from `FIONREAD`, which sends no request. But a truncate to 100 has returned.
5. So one of the two would have to fail. After `ESTALE` the kernel repeats a call by path once, and an `ftruncate` never. Jobs that empty one log at the same time are as ordinary as shared appends, and both calls are right today. That is term 1.

The node gives up no more than that takes. It is waited for unless a truncate of its own has shortened the file, and is waiting for other kernels. That call's reply brings the present size, so the old one shows only until it returns.
Two names of a file on one node are two inodes, and the same holds for them. A fill and a seek do ask, and fail if the size cannot be put right.

**An `ftruncate` that has been made, and only keeps its inode locked for another node's cut, is waited for.** For a time it was not, since the two would have waited for each other. It now replies as soon as the lowering wants the lock,
and needs only the file's lock for that, which no cut holds while it tells. A writer may then slip in before a third cut, which can cost an error. `a_cut_returns_only_once_…`, in `tests/exactness/cuts.rs`.

**With `--writable-mappings`,** a truncater that has the file mapped does not wait, and a node that has it mapped waits a second. That is ours, and refused by default.

**A mode or an owner** is the same where the kernel does not ask, and the node then checks the change again with the file locked. So what is left is [a false `EPERM`](new-owner-cannot-set-an-acl.md). A check that does ask
fails with `EIO` if the kernel does not take the new rights.

**A timeout that starts late while both the node and its watchdog stand still: only Linux.** The reply has been sent, and nothing of ours runs on that machine to take it back. To wait for it is term 2, and to give no timeouts is term 7.
The same holds once `umount -f` has ended the connection, after which the kernel takes no notification. A deadline in place of a duration would end it in Linux.

NFS goes by old attributes for seconds on any client. CephFS's client is in the kernel, and needs no process to store a size.

## Test

`no_news_overtakes_a_reply_whose_thread_waits_for_a_processor` and the like, in `crates/fuse/src/cache/size/tests.rs`. `a_truncate_waits_for_a_live_node_…` and those after it, in `tests/exactness/sizes.rs`.
`a_truncate_waits_until_a_node_that_is_being_upgraded_has_the_size`, in `tests/rejoining/upgrades.rs`. The rules for timeouts are tested against a model of the kernel, in `crates/fuse/src/cache/grants/tests.rs`, and the first on a real mount, by `a_lookup_gives_…`.
For the rest, `every_promise_holds_when_threads_are_kept_off_the_processor_for_seconds`, in `tools/sim/tests/campaign.rs`, may fail now and then.

## Cost

A starved job [holds up](a-starved-job-holds-up-a-file.md) other nodes' changes to a file that it has just changed, until it has slept or had 20 ms on a processor. That used to end after a second. A starved node holds up the truncates of the files that it has open, as it does their extensions.

A truncate that shortens a file which is open elsewhere takes a further look at its pins. It waits for an upgrade, and for a write or an allocation that is under way on such a node. Watchers there see an `IN_OPEN` and an `IN_CLOSE_NOWRITE` if the file has a writer.

Of 2,500 seeds with `hot,cached` after these changes, one failed, and was not traced to its cause. While a node's exclusive create had yet to return, and other nodes saw the file, its kernel still said `ENOENT` for that name without asking.
