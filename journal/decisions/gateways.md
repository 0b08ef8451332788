# Gateways for NFS and SMB

**Problem.** Artists had no way in. [Lasting handles](file-handles.md) were needed, and were not enough: both servers assume that they alone change the files, and that the file system cannot lose
anything while they live.

## When the node dies under its server

| Option | |
|---|---|
| A plain mount, and systemd stops the server with it | In between, the dead mount answers `ESTALE`, which tells clients that their files are deleted. And names are not durable when they are reported. |
| `--rejoin` as it is | Calls wait, and names are durable. But the server is one job: one unsaved write bars it, and every client gets `EIO` until somebody restarts it. |
| A wrapper that watches the node and kills the server | A race with the successor, and a restart even if nothing was lost. |
| **`--export`: the successor kills the processes that it would have barred** | Chosen. That comes before any call is answered. Both protocols already know a server's crash, and Samba loses only the one client's process. |

The tests that kill the node under a saving client found two holes in that.

- **`NFS3ERR_STALE` for a file that had just been created.** `--rejoin` leaves a create for writing to the `close`. Ganesha reports it, and keeps the descriptor. With `--export` it is committed first, as are attributes.
- **`NFS3ERR_IO` for a `mkdir`.** A call that the dead node had begun fails, and bars nobody. The server passed that on. Now it is killed, and the client sends the request again.

## A listing failed while jobs published

With a publish by rename every 10 ms on another node, 34 of 326 listings failed over NFS 3, and 46 of 375 over NFS 4. Ganesha reads names, then looks each up, and gives up on the whole listing if one has gone.
In a directory of frames being rendered that is the normal case.

| Option | |
|---|---|
| Let Ganesha cache listings | Old names, and the race is still there when it fills the cache. |
| Hold the directory's lock while it is open | An artist's window would stall the farm. |
| **The listing thread still finds what it was just shown** | Chosen. No listing fails in the test. Only with `--export`, only for a directory opened by a handle, and only until that thread reads on or closes. That lies within one NFS request. Samba keeps directories open for long, but opens them by path. |

The first version kept one listing for each thread, and passed over NFS 3. Over NFS 4 Ganesha opens each subdirectory by its handle on the way, which replaced the record.
The second missed a name that got a new file before the lookup, and lost that too before Ganesha had opened it.

## The configurations

Each setting has its reason beside it. Ganesha's defaults remain wrong with lasting handles: its cached name leads to the replaced file, so the first read after a publish gets `NFS4ERR_STALE`, though now only that one.
It runs without a grace period, since a reclaimed lock would hide that a job may have had it meanwhile.

Sixteen of `smbtorture`'s `smb2` suites were run as a guest against the volume and against tmpfs, with our `smb.conf`. Every verdict was the same: 112 passed, and 52 failed on both.
Two failures that looked like ours, a read at the end of a file and a create by an anonymous session, also showed on tmpfs.

## Two other programs

**32-bit programs** got `EOVERFLOW` from `readdir`, since a position is a key of 62 bits. Small positions for everybody would break NFS, whose cookies must outlive a descriptor. `O_LARGEFILE` does not tell them apart, since `opendir` always sets it.
So the first `READDIR` of a descriptor reads the caller's `auxv`: at most 5 us, for 3% of `farm`'s operations. Cutting keys to 31 bits, as ext4 does, can skip a name after a seek. Numbering them cannot, but a listing that spans a takeover fails.

**`updatedb`** knows other cluster file systems by name. To refuse it by its command would be a wrong answer, so the packages add our types to its configuration.
