# Fewer requests for a walk

**Problem.** A second `du` waits for no lock, and is nothing but FUSE requests: one `LOOKUP` for each file. `ls -l` makes five, since each of its three calls begins with one.
That is how the node [checks permissions](kernel-boundary.md): the kernel trusted no name of a regular file.

## Options

| | |
|---|---|
| Trust files' names as long as subdirectories', up to 0.5 s | The `LOOKUP` also renews the owner, mode and size, which the kernel goes by in `set_posix_acl`, `execve` and `splice`. And a recall that is blocked would wait that long in any quiet directory. |
| `READDIRPLUS` for every listing | Render nodes poll directories of 500 frames and look at one. Each poll would make 500 inodes. |
| Have the kernel cache ACLs | `FUSE_POSIX_ACL` also makes it check permissions. So each `getxattr` stays a request, though never a message or a read. |
| **20 ms, during a walk, resting on the file's lock too** | Chosen (`fuse/src/cache/walks.rs`). |

A file qualifies if it has one name and one kernel inode, nobody here is writing it, and its directory is quiet and open to all. The recall of either lock ends the dentry, and at worst waits 40 ms for it.

A listing that answers a lookup also hides whether the program would have made it. So each real lookup pays for 32 that are answered in advance, and when those are spent, the next directory is listed plainly.
A program that stops looking at files wastes at most 4,096 entries.

Real programs, on another node's files:

| FUSE requests for each file | before | now |
|---|--:|--:|
| `du`, 100 files in a directory | 1 | 0.09 |
| `ls -l`, the first time | 5 | 2.6 |
| `ls -l`, again | 5 | 3.0 |
| `rm -r`, 50 in a directory | 2 | 1.3 |

The first column leaves out what each directory costs, and the second includes it. The kernel asks for attributes only with the first page of a listing, unless a lookup there has found something new.

## Wrong guesses

- **That `cold` walked as the programs do.** It closed each directory before visiting its files. MooseFS keeps what a listing has told it only while the directory is open, so it took 16 s for a `du` that the real program
  did in 1.3 s. Every figure for MooseFS in `cold` from before `8111a96` flatters Allmend.
- **That a walk lists each directory once.** `rm -r` lists it twice, and a second `du` meets the first one's records. Each began a new walk in every directory. Mending the first took the real `rm -r` from 0.69 s to 0.22 s.
