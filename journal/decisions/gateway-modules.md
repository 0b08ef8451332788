# Modules for Ganesha and Samba

**Problem.** A tester (a model) showed nine faults on gateways with the shipped configurations and no fault. Three lost data.
The node had guessed what a server meant by looking at it through `/proc`, and that had now failed twice. This time both servers' sources were read: Ganesha 5.9 and Samba 4.17.12, as Debian has them.

## The options, in the order in which they were weighed

| | Ganesha | Samba |
|---|---|---|
| A setting | None bears on `mdc_open2_by_name`, which opens as root and checks afterwards. `only_one_user` would make all clients one user. | None makes it compare a name with its open file. `smbd getinfo ask sharemode` gives the choice between an old time and 1970. |
| A rule in the node | The truncate that was checked and the one that was not are the same request, from root. | Both deletes are the same `unlinkat`. The `fstat` before it is mostly answered by the kernel, and the node never hears of the close of an `O_PATH`. |
| A module by the server's own interface | Debian ships no headers for a stacked FSAL. | `samba-dev` has none for a VFS module. One would need Samba's configured source tree, and would be under the GPL. And the remembered time is put in after the last VFS call. |
| **A library that takes over a few calls** | Chosen. | Chosen. |

## How they get in

Each module changes entries in one library's table of calls (`rebind.c`). It needs only the C library's headers, builds in under a second, and has no line of either server.

- Samba loads it by `preload modules`, so the configuration is enough, and a Mac's `vfs objects` does not displace it. That comes too late for the dynamic linker to prefer our functions.
- `start-ganesha` preloads it. **Wrong guess:** that plain `LD_PRELOAD` would then do. The first version still emptied 50 of 200 frames, since Ganesha loads its back end with `RTLD_DEEPBIND`.

They rest on the arguments of some forty functions, on three offsets and on two records' layouts, which no interface promises. So each checks the server's release, and that every call is there to be taken over.

## Without the module

Ganesha does not start. Samba only logs a module that it cannot load, so the node refuses every removal and rename of an `smbd` that has not said which file it means.
To keep the old search of `/proc` for that case was rejected: it lost a fifth of the races. To let such calls pass would make a forgotten line lose data.

## Checks

`smbtorture` gave the same verdicts with the module and without, and on a volume and a local disk: 32 of 48 passed in seven `smb2` suites, and 28 of 44 in `smb2.streams` and `vfs.fruit`.
The tests of SMB were run once against Samba 4.22 from the backports. One failed, since that release deletes a link's target in place of the link, with the module or without.
Linux 6.12's own clients, in a guest, saved, renamed, locked, linked and deleted. Its SMB client read a replaced file's old version while it had that open, before the modules as after. It seems to use its open handle again.
**Wrong guess:** that a resource fork's descriptor is that of `._NAME`. It is a pipe, so the first version could not delete an empty fork.

## Cost

- **Other releases.** Only Ganesha 5 starts, and only with Samba 4.17 and 4.22 can clients delete and rename. To add a release, compare the functions that the module names, and run `workstations::` against it.
- **An upgrade step** on each gateway. A module works with an older node, which ignores what it says.
- A directory that has an owner comes to the gateway for each SMB delete or rename. To tell the owner which file is meant would have changed the protocol.
- An NFS lookup takes one more call of the node, for the handle.

Medians in ms, of three alternating runs. The machine was overloaded, and the new node was a build for tests, so only the large differences mean anything.

| | Before | After |
|---|---|---|
| NFS lookup | 1.1, 2.0, 1.2 | 3.9, 2.6, 1.9 |
| NFS listing of 500 names | 463, 240, 225 | 379, 190, 534 |
| SMB delete | 8.4, 8.3, 9.7 | 8.1, 7.0, 4.5 |
| The same with 300 files open | 36, 17, 15 | 11, 5.0, 4.5 |
| The same while two nodes create files there | 64, 55, 55 | 9.2, 7.0, 23 |

What the last of these costs those two nodes was not measured.

## With Linux's own clients

A later tester used those, and showed losses that Samba's own clients had hidden. Each fix was tried with the clients of 6.12 or 6.1, and those for deletes, renames, locks and cuts with Samba 4.22.6 too.
The tests send the same requests by themselves. One of them failed once in 50 starved runs, before its first request: Samba takes connections before its notifier has started, and then refuses the share. The tests now wait for that.
