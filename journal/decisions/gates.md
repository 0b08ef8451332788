# Names behind gates

## The problem

[The kernel kept no names](kernel-boundary.md), because no way had been found to take one back in time. A notification waits for the directory's `i_rwsem`, and the caller that holds it
may be waiting for the very lock that is being recalled. So each component of a path cost a `LOOKUP`, a `GETATTR` and, for anybody but its owner, a `GETXATTR`. An operation of `farm` made 15.8 requests,
and a warm `stat` of a deep path 17.

**The floor.** An operation of `farm` needs 1.35 requests that no cache can save: `OPEN`, `READ`, `FLUSH` and `RELEASE` for a quarter of the operations, and the listings and changes. All the rest is names and checks.

## The design

Before it uses any name, the kernel checks the right to search the directory, and needs valid attributes for that. One notification that never blocks makes those invalid. So a name need not be taken back
when its lock goes, but only before the next caller gets those attributes. The rules are at the top of `cache/names.rs`, `gates.rs` and `absences.rs` in `crates/fuse`.

A prototype, "Let the kernel keep the names of directories, behind gates", showed that this works. What was built differs from it in two ways, and each took a mechanism out.

**A name rests on its file's lock, and not on its directory's.** Nobody takes a name away without [the file's lock](directory-owners.md). With the directory's lock, each change there put all its names in doubt,
and each had to be confirmed by a search. With the file's, a recall doubts one name, nothing is ever confirmed, and the names in a hot directory can be trusted too. It also settles the prototype's false `EPERM`
for a directory's new owner, since a `chown` takes the same lock. An owned directory's name rests on its access lock.

**A file handle expires a dentry.** `fuse_get_dentry` ends the timeout of the dentry that it returns, and takes no lock. A probe on Linux 7.3 measured 16 µs, while a `mkdir` had the directory locked; a mount
below the name stayed. The node tries this before each mount, and trusts no name where it fails.

| How to expire a name | |
|---|---|
| `FUSE_NOTIFY_INVAL_ENTRY` | Waits for `i_rwsem`. Before Linux 6.2 it also detaches mounts. Kept for a mount that the node cannot reach, where a caller that it blocks gets `ESTALE` and walks again. |
| `FUSE_NOTIFY_INC_EPOCH` | Detaches mounts, and marks open files as deleted. |
| A walk of the node's own that is sent back once, and so has `LOOKUP_REVAL` | The prototype's way. Three requests and a thread for each name, and a look into `/proc` to learn that it had found no dentry. |
| `open_by_handle_at` | Chosen. One thread and one `OPENDIR` for any number of names. |

## What each rule gains

Requests for an operation of `farm --warm`, at 625 operations a second on each of 2 nodes, on Linux 7.3. Each row adds one rule to those above it. These are single runs of 5 s on a busy machine, so no time is given.

| | All | `LOOKUP` | `GETATTR` | `GETXATTR` |
|---|--:|--:|--:|--:|
| None | 14.86 | 5.77 | 1.64 | 6.11 |
| Directories' names and ACLs, with short timeouts | 6.29 | 1.02 | 2.06 | 1.87 |
| Attributes count as stored at their thread's next request | 5.97 | 1.02 | 1.73 | 1.85 |
| Long timeouts for quiet directories | 4.98 | 1.02 | 1.24 | 1.35 |
| Files' names | 4.62 | 0.47 | 1.44 | 1.35 |
| A change here leaves the gate open | 4.52 | 0.47 | 1.38 | 1.30 |
| A timeout in the reply that makes an inode | 4.45 | 0.47 | 1.30 | 1.31 |
| Absent names | 4.42 | 0.46 | 1.29 | 1.31 |

The timeout in a lookup's reply [was taken out again](../bugs/a-thread-that-runs-late-undoes-news.md#a-timeout-that-starts-late), since it can start after the lease.

The last two rules are for other loads. Without warming, on 8 nodes flat out, they took `farm` from 4.93 to 4.43, nearly all of it by the first reply. A miss that is repeated within a lease costs no request where it cost one, but `farm` seldom repeats one.
A busier node renews its gates for more operations at once: flat out, 4 nodes made 3.87.

## What it costs

- To take a name back costs its next caller a hop to another thread, and the mount three requests. So a name that has been taken back is trusted again only once its lock has stayed for 2 s, and a file that has changed
  within 2 s is not trusted. In `farm`, one operation in a hundred expires a name.
- The first change of a quiet directory waits for one `stat` on each node that has used it within the lease. After that the directory gets only short timeouts for 30 s. This is one operation in a thousand.
- `getxattr` on an open directory shows a kept ACL without asking. The watchdog takes those back when the lease ends, and the node does after `umount -f`. If both are killed together nobody does, as for pages.
- The kernel's check can go by a mode and a kept ACL of two different moments, if its thread sleeps for over a second between the two. A local disk has the same race without that bound.

The prototype listed four things as worse than before. Its long timeouts on busy directories, which delayed a `chmod` by 120 ms, are gone: those get 40 ms with the kernel's rounding, as before. A long timeout that cannot be ended is
waited out, where the prototype let the race in `fuse_change_attributes_common` reopen. A rename whose source was trusted is [still sent back](../bugs/the-kernel-refuses-a-rename-by-two-lookups.md), by a list of the names lost last. And the
watchdog sweeps the ACLs.

## What was left out

| | Figures | Why |
|---|---|---|
| Attributes that last an hour, under a dead man's switch in `io_submit` | 5.3 requests to 4.3, in the prototype | It answers stale when a node and its watchdog are killed together, as a control group's kill does. |
| A timeout in the reply to `CREATE` | One request of 13 for a new file | Landed as "Spare a create the request for its new file's attributes", and taken out. A thread that ran 2 s late, on a dead node, started it then, and a seek found the old size. One seed in 8,000 with stalls showed it. |
| `READDIRPLUS` | On a server that does nothing, for each name: `du` 1.05 requests to 0.05; `ls -l` 3.0 to 3.0; a bare listing 0.3 µs to 2.4 | Only `du` gains, and only from Linux 6.16, where a reply is larger than a page. It is not exact yet: the thread can sleep between two entries (`d_alloc_parallel`), and so would pass for having acted on the whole reply. It needs a receipt of its own, and the prefetcher's word that the listing is a walk. |
| A hidden top directory, to spare the `GETXATTR` of the mount's root | One request for each absolute path of another user | Only kernels that keep `ACL_DONT_CACHE` across `forget_cached_acl` ask it. The table of mounts would show the mount as a bind mount, which changes `findmnt` and has `mount -a` mount it again. `FUSE_DEV_IOC_SYNC_INIT` was tried, and does not help. Not built. |
| Files' ACLs, and long timeouts for files | At most 0.48 requests in `farm`, most of them for files that are not used again within a lease | Not built. |
| Absences that last for good | | A negative dentry has no handle, so a caller that holds the directory's lock could not be got past it. |

## What is left

Of 3.87 requests in `farm --warm`, flat out on 4 nodes: 1.35 are the floor, 1.05 renew gates once a lease, 0.48 are files' attributes and ACLs, 0.48 lookups and 0.46 checks of hot directories.
A lease half as long renews more often.

Before Linux 7.3 each change of a directory closes its gate (`fuse_dir_changed`), and a timeout that is running keeps the new times from being stored. So each check of a directory that keeps changing still costs a request, and two for
another user: `private` makes 3.3 such requests an operation on 6.18, and 1.0 on 7.3. Even with no timeout running, the three steps would save one check in five.

## Wrong guesses

- *A new inode's first reply can simply have a timeout.* No thread can reach the inode before it is whole, but a notification can, and leaves it without a mode or an owner. Twenty of 500 seeds failed. A recall now waits for that reply's receipt.
  Then one in 6,000 failed, since the kernel throws away a reply to a revalidation and makes the inode from a later one. So it waits for all of them.
- *Nothing else depends on lookups.* Three things did. [Gaps](moving-directories.md) knew by a lookup that a job had just reached a directory. A node learnt by one that a directory no longer had an owner, and without it asked for ever. And a removed directory
  was taken for a call's starting point if no lookup had found it, which is the prototype's `rename` that said `ENOENT`. Such a call is now sent back once, to a try that looks everything up.
- *Absences can be doubted first.* A directory with names in doubt may store nothing, so its long timeout was never ended, and a `chmod` waited for it.
- *A seed that fails with stalls shows a bug in the node.* Two of them had a call on a dead node's kernel whose thread had yet to run when the history was judged. The simulator now waits for those.

## Checks

- `tests/coherence/gates.rs` passes on Linux 7.3 and in the guest on 6.1. Three of its tests also run with `--oldest-kernel`. None of 25 earlier reproducers for names and users shows its bug, and a minute of `torture --races --corners --deep-paths` passes.
- Eight mistakes can be planted in the gates. The simulator catches four within 100 seeds. It missed the others in some hundreds, so tests aim at those.
- About 45,000 seeds of `--syscalls` ran on successive versions, 29,000 of them with stalls and kills. Besides the above they found two bugs, both mended: a killed rename left its new name absent, and a call that was sent back for a trusted name lost its second try.
- Seed 406906 with stalls and kills fails. A rename had been answered, its thread had yet to run, and its kernel still took the new name for absent after another node had seen it. [That is allowed](../../docs/semantics.md) until the rename returns, but the other
  node's look was a rename of that name to itself, which the checker counts as a change. Before, such a lookup waited for the directory's lock. To doubt a directory's absences at a downgrade too should end this; it was not tried.
- Five other failures remain, none about names. In one a mount found no reservation. In two a `splice` ended early after a stall of over 10 s, which was not diagnosed. In one a change through a descriptor said `EPERM` after a `chown` whose node had died. In one a thread started an open file's timeout 2 s late on a dead node, which
  the real watchdog prevents and the model's does not.
- `a_directory_is_followed_while_jobs_keep_renaming_between_other_directories` failed once in eleven runs, on an overloaded machine. The cause was not found.
