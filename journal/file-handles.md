# File handles that mean the same on every node

**Problem.** Node ids were a counter, and every generation was zero. A handle was valid only while the kernel kept its inode, and on another node or after
a remount it could open *another file*. xfstests generic/426, 467, 477, 756 and 777 failed.

FUSE leaves little room. A handle is a node id of 64 bits and a generation of 32, and a kernel that lacks the inode sends us only the node id. A file id has 128
bits, and all of them are needed to take the file's lock. The adapter also has [one inode for each name](kernel-boundary.md), so a file needs several node ids.

## Finding the file

| option | |
|---|---|
| A table on the disk from node ids to files | A write and a lock for every inode that any kernel is shown, since `name_to_handle_at` sends no request. |
| Squeeze the file id into 64 bits | The block takes 40. The other 24 cannot hold a slot, an incarnation and a serial without reusing ids, on which [locks held by birth](file-ids.md) rest. |
| The block alone, and read the id from there | A young inode is only in its creator's journal. Asking every node makes each stale handle wait for any silent one. |
| **The block and the creator's slot** | Chosen. One read, and one question if that finds no live file. |

The read is made without a lock, so it can meet a block that some node is writing, or has torn by dying. The header is in the first sector and would name the file
all the same. We do not believe it: a user can write such a header into a data block, and so make a node lock an id that its creator has yet to use. A torn
block is instead the one case in which every node is asked.

The 14 bits in between are not checked at all. They start at a hash of the file id, so that a kernel which still has a dead file's inode can be given its successor
in the same block, and count up for aliases. A file with more than 8,192 aliases spills into the slot, which by then no longer matters. All of the checking is
in the generation, which is keyed and covers the node id. So a handle with any one bit flipped is stale.

## A dead file's inode in the way

The hash above was a mistake. A kernel that has an inode for a node id compares the generations and sends nothing. It kept every deleted file that it had once looked up, up to 32,000, and blocks are used again
at once. So a new file often had a dead one's node id, and its handle was stale. `torture --studio` found it (seed 3374019432 on `c80157f`), with no fault needed.

| option | |
|---|---|
| A new generation under the old node id | We are never asked. |
| The tag follows the creator's serial | Chosen. No two of 4,096 files in a row collide, but older ones do as before. |
| Prune an inode a second after its lock has gone, however few there are | Chosen too, so that there are no older ones. It takes Linux 6.18. |
| Invalidate the dentry at each recall | Any kernel could, but it takes the parent's lock and can block. Not tried. |

For 70 s one node made a file, another opened it by its handle and looked at its name, and the first deleted it. On `c80157f`, 126 of 37,774 handles were stale, and the second kernel ended with 33,177 inodes.
Now none of 29,854 were, and it has 385. With both nodes changing the directory, it was 10 of 22,216, and is none of 17,051.

On 16 nodes at 8,000 operations a second, three alternating runs of `farm` took 3.09 to 3.10 FUSE calls for an operation with the change and without, and 2.7 to 3.0 cores. It was not timed flat out.

This is not a proof: [workstations.md](../docs/workstations.md#file-handles) lists the inodes that stay.

## Directories

The kernel connects a directory to the root by looking up its name, and fails unless that gives the same inode. If the name already has another alias, one of them
must give way. The handle wins, since an NFS client cannot do without it, and a local program loses only its `getcwd`. Only the thread that is reconnecting gets
that right, so that two handles of one directory do not spoil each other's lookups. One inode for each directory, whatever its name, would end this, but
would have the kernel move dentries by itself.

An unlinked file could be opened until the sweep had freed it, which a handle made easy. Now only a node that has it open can open it again. The first
version asked the file system whether it was open, and `torture` opened 26 of 137 deleted files: the adapter itself holds files for a retrying thread. It now counts descriptors.

## The servers

Stable handles were not enough for Ganesha. It adds the file system's id to each, and for FUSE that is the device number, which changes with every mount. Its
`Filesystem_Id` changes only what `stat` shows. `fsid_type = Major64` keeps just the major number, which is 0 for every FUSE mount. Without that line the test's client
fails at the first restart, and without `Attr_Expiration_Time = 0` it sees an old size. Taking out `Dir_Chunk = 0` failed nothing, since a directory's new
mtime empties the cache too; it stays, because a time can be set back.

Samba could keep oplocks if the node broke them, through `F_SETLEASE`. FUSE never hears of leases, so that would take a VFS module of our own. With Samba's default the
test's client is granted a batch oplock and keeps it through 30 rewrites on another node. With ours it is granted none.

All five xfstests now pass, alone and while another node reads everything.

## Through a gateway's restart

`an_nfs_client_reads_on_through_a_restart_of_its_gateway_and_a_move_to_another` passed on `22edb1c`. A libnfs client keeps one file open over NFS 3, while Ganesha and its node are killed and started
again, and then while the address moves to another node. NFS 4 and the kernel's client were not tried through a restart.

The test kills Ganesha first. If it outlives its node, its clients can get `ESTALE`, since that is what `open_by_handle_at` says on a dead mount.
