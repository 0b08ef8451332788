# What FUSE forces on names

**Problem.** Eight known issues about names were held to be beyond any server. Each proof was checked against the source of Linux 6.12: `fs/{namei,dcache,d_path,open,locks}.c`,
`fs/fuse`, and the clients in `fs/nfs` and `fs/ceph`. What is said of NFS and CephFS is from reading those clients. Neither was run, and their servers were not read.

| What a program sees | The kernel's function | Verdict | NFS | CephFS |
|---|---|---|---|---|
| `getcwd` shows a moved directory's old path on a silent node | `getcwd`, `prepend_path` | Holds. Failed for crossing renames, which is narrowed | Old path on every client, until a lookup | The same |
| `..` in a moved directory says `ESTALE` | `__d_unalias` | Holds for one slow call. Failed for a busy parent, which is fixed | `..` is the old parent; the new name can say `ESTALE` | The same |
| A FIFO, working directory or `O_PATH` file that is removed elsewhere says `ESTALE` | `do_dentry_open` | **Not forced.** The kernel hides the use; not to keep every such file is our choice | `ESTALE` | Holds its capability until the inode is evicted |
| A racing `rename` says `EISDIR`, `ENOTDIR` or `EEXIST` | `do_renameat2`, `may_delete` | Holds | The same | The same |
| `linkat` says `ENOENT` of a file that has a name | `vfs_link`, `fuse_entry_unlinked` | Failed, and is fixed but for races with the `unlink` | Also takes one off its cached count | Has the count from the server, or under a capability |
| A `rename` of one hard link onto another needs rights | `vfs_rename`, `may_delete` | Holds as a choice between two faults | One inode, so it succeeds | The same |
| `/proc/PID/exe` keeps a renamed program's old path | `d_splice_alias`, `d_invalidate` | Holds, by a longer proof | The same | The same |
| Locks on a directory hold on one node | `fuse_dir_operations` | Holds | The same | Shared |

## `getcwd` on a silent node

`getcwd` reads dentries under RCU, calls no file system and cannot wait. A machine that has heard nothing is in the same state whether or not the directory has moved. To drop all
dentries when the lease ends would fail every job whose directory has not moved, and detach every mount below (`d_invalidate`).

The proof also said that a node cannot drop a dentry while its own rename has the parent locked. That is true only of `fuse_reverse_inval_entry`. A lookup that is answered `ENOENT`
drops it in `lookup_fast`, with no lock. [The node now makes one](../bugs/getcwd-below-a-moved-directory-shows-the-old-path.md).

The NFS client refuses `CB_NOTIFY`, and so hears of no move. CephFS's `handle_lease` takes back a dentry's lease, and leaves the dentry hashed where it is.

## `..` in a moved directory

A lookup moves a directory's dentry only if it gets `s_vfs_rename_mutex` and the old parent's lock at the first try. The only other way is a rename, which waits for the same locks.
So while one call keeps the old parent locked, `..` can be wrong, wait or fail. It waits for up to 30 s and then fails, since its caller may hold a lock that the other call needs.

Many short calls were thought to be as hopeless. They are not: each asks the server for the directory's attributes before it queues, so the server can let the queue run empty.

`nfs_lookup` and CephFS's `splice_dentry` call the same `d_splice_alias`, and return its error. Until somebody looks up the new name, `..` there leads silently to the old parent.

## Files that are held without an open

`do_dentry_open` returns before it calls the file system if the flags have `O_PATH`. A FIFO is opened by the kernel's own operations, and `chdir` only checks permissions. So no request tells use from caching.

But that does not prove that the file must go. A server could keep every file until each kernel has forgotten it, and on a removal have the kernels drop what is unused.
[The earlier attempt](../bugs/a-path-descriptor-loses-a-file-removed-elsewhere.md) failed because a watch holds an inode too. By the source `FUSE_NOTIFY_DELETE` would cure that: it clears the count of links,
and the last dentry's end then ends the watch (`fsnotify_inoderemove`).

What stands in the way is the price. The remover must know which kernels have the inode, so every lookup would register with the file's lock, and every deletion of a file that another node has looked at would wait for that node.
A lookup in a hot directory takes no lock today. This was not built or measured. The result is an error and never a wrong answer.

NFS marks such an inode stale (`__nfs_revalidate_inode`). CephFS pays the price: a client holds a capability for each cached inode, and drops the dentries when it hears of no links (`invalidate_aliases`).

## A rename that is judged by two moments

`do_renameat2` looks up the source and then the target, and refuses by their kinds before any `RENAME` is sent. A lookup does not say that it belongs to a rename. The server's only remedy is `ESTALE`,
and `retry_estale` allows one. To make the two lookups one moment, it would have to lock a directory across the cluster at the first, and a refused call sends nothing that would end that lock.
The check is in the VFS, so NFS and CephFS have it too, and by cached dentries.

## `linkat` of a file whose count has fallen to zero

`vfs_link` does refuse a count of zero without a request. But the count is the server's to set, and `linkat` looks up its new name first. [The node now sets it then](../bugs/link-misses-a-file-that-has-a-name.md).
A `linkat` that has passed its last request before the `unlink` ends is left. Only a store before every `unlink` returns could help that, at up to 40 ms each, since nothing says which files have an `O_PATH` descriptor.
An ordinary user's node cannot reach such an inode at all.

## One hard link renamed onto another

`vfs_rename` returns success at once if both names have one inode, and otherwise asks `may_delete`. With an inode for each file, two lookups at different moments could find the same file under
both names although it never had both, and a rename would be confirmed and not made. With an inode for each name, a caller without rights is refused a call that would have done nothing.
FUSE offers no third way, and the second is harmless. NFS (`nfs_fhget`) and CephFS (`ceph_get_inode`) have an inode for each file.

## The path of a renamed program

`d_splice_alias` moves only directories. That is not the whole proof, since a server could repeat the rename on its own mount and answer it without doing anything. But any lookup of the old name
before that must be told `ENOENT`, which unhashes the dentry, and nothing hashes a file's dentry again. So that would narrow the fault and not end it. It would also hold the mount's lock for renames
[behind any slow call](../bugs/the-parent-of-a-moved-directory-is-out-of-reach.md) in either directory. Not built. NFS and CephFS call `d_move` only for their own renames.

## Locks on directories

`flock` and `vfs_lock_file` call the file system only if its operations have `flock` or `lock`. `fuse_dir_operations` has neither, and no feature adds them. Nor has `nfs_dir_operations`. `ceph_dir_fops` has both.

## Would a slower node be right?

These arguments are from reading, and have had no second reader. They let a node take any time. They assume only that a call must end though another machine never comes back, and that no right may be gained.

| What is left | Why no wait helps |
|---|---|
| An old path from `getcwd` on a silent node | A paused machine cannot be told from one that has lost its power. The rename would have to wait for ever. |
| `ENOENT` from `getcwd`, `ESTALE` from `..` | A call that has the old parent locked can look the old name up. The dentry cannot move until that is answered. "Absent" unhashes it, and any other answer is false. Nothing shows the node a thread that is about to take that lock. |
| A held file is freed | Its holder's machine may never answer. A file that is kept for it is never freed, so deleting would make no room. |
| `EPERM` for a new owner, or from a dead mount | The kernel refuses without a request, and no two kernels can be told at one instant. |
| A `rename` or an `O_CREAT` that is judged by two moments | A thread can sleep for any time between its requests, so a lock with a limit only narrows this. One without a limit never ends for a refused caller that the node cannot see. For one that it can see, that is possible, and was not built. |
| `ESTALE` from a `rename` below its target's namesake | The lookups of the two are the same request. To send neither back gives the row above, which takes one race and not two. |
| `ESTALE` in an overlay | A walk takes its dentry before it sends anything. It can sleep through any number of renames, and its request does not say which inode it has. |
| `ESTALE` for a handle on a dead mount | Any process can be killed. With none left, the kernel answers. |
| `ESTALE` for a handle whose id a deleted file has | There are fewer ids than files, and a silent machine may keep any inode. It asks nobody. |
| A refused lookup detaches mounts | The kernel keeps the dentry only for its own inode, which would let the caller pass, or for a false `ENOMEM` or `EINTR`. That was no reason: [he may pass](../bugs/refused-calls-do-harm.md#fix). |

Three are choices, and have no such argument. A check that cannot give the kernel a new mode fails after 30 tries, where it could hang. The kernel keeps a directory's ACL, with the race that a local disk has, where each step of each walk could ask.
And a sweep passes over a live node that takes 5 s to answer.

## Waits that give up

Every bounded wait about names was read for whether it goes on as if it had succeeded.

| Wait | At its end |
|---|---|
| For a file's owner, in a lookup | Went on for a caller that cannot be seen, an `O_PATH` open and an `O_CREAT` in a sticky directory. These now wait. |
| The hold on a second try's file | Turned `ESTALE` into `ENOENT`, which can be false. It now stays `ESTALE`. |
| For the place of a moved directory, or for who is present in it | An error counted as "not moved" and "nobody". It now hides the directory, and waits for all. |
| For a dentry to move, before `..` | `ESTALE`. |
| For a dropped dentry to come back | The lookup's answer is true either way, and `getcwd` fails. |
| For a count of links to be stored | The removal has been made. A later `link` fails. |
| For a new file's attributes | A placeholder, which no `stat` shows and no check trusts. |
| For other nodes, on behalf of a killed caller | Nobody is left to hear the answer. |
| For other nodes to follow a move | The rename has been made, so it cannot fail, and two that cross cannot both wait. `moves_unconfirmed` counts the silent nodes. This is the first row above. |
