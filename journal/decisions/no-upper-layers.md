# The volume holds no overlay's upper layer

## The problem

An overlay copies a file's mode, owner and size when it finds a name, and judges its callers by those copies. We give the kernel an inode for each name, so a change under one name never reaches the copy under another.
A tester (a model) ran a program as root after root had cleared its set-ID bit, in 3 runs of 3, on one node and without `--suid`. Seven rows of the known issues needed an upper layer, after six bugs had been patched around it.

## The options

| Option | Outcome |
|---|---|
| Check again in the node what the overlay has decided | It was what we had. An `execve` goes by the copy and sends no request that shows it. |
| One inode for all names | [Tried before](flags-and-overlays.md): names went stale for good. |
| Refuse only hard links in an overlay | Not built. It rests on a look at the caller's stack, and leaves the five rows about renames, rootless containers and mappings. |
| Answer `RENAME_WHITEOUT` with `EINVAL` | **Chosen.** The kernel tries that call when it mounts, and demands it of a file system that revalidates names (`ovl_make_workdir`). Nothing has to be recognised. |

`mount` can only say "wrong fs type", so the advice is in the node's log.

## What went, and what stays

Gone are the whiteout in a rename's transaction, the answers for a walk that meets a rename, the guards of links, of the index and of copies, the second check of rights, the probe for the file below a mapping, and four methods of `Kernel`.
Lower layers still need the loan of the mounter's capabilities, and an inode that is up to date when the overlay first copies it.

## An overlay that is running at a reload

A successor knows one by a directory `work` of mode 0 among the kernel's inodes, on a mount of an earlier release. That inode can outlast its overlay, so the alert says "may". The loan then covers changes too, or no user could save there.
The whiteout was not kept for it. Such a rename says `EXDEV`, which overlays say of directories anyway, and after which `mv` copies.

## Tests

`tests/exactness/overlays.rs`: the refusal with five sets of options and in a rootless container, lower layers and fuse-overlayfs against a local overlay, and the reload from 0.2.0.
