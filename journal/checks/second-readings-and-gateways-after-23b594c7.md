# Second readings, and the gateways' fixes, after `23b594c7`

A tester (a model) who wrote none of these changes read them, and tried those of the gateways. The verdicts are model-labelled. No Rust was built, so the changed tests were read and not run. The scripts are not in the repository.

## The readings

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `a_stall_in_the_middle_of_a_login...` restarts the disk. | It counted on a pause to cause a login, which [no longer happens](../bugs/a-stall-cost-a-node-its-path.md). | Stricter: it expects one login each time, where none had passed too. |
| The simulator lets a lookup miss [a rename onto its own name](../bugs/the-simulator-took-a-rename-to-itself-for-a-change.md). | Yes. That changes nothing. | Yes, for every other rename. |
| `torture` records [a lookup's failed read](../bugs/torture-misjudged-two-refusals-of-a-dead-mount.md) as a read. | Yes. Other reads had the exception already. | Yes. An `EPERM` of the `open` or `stat` still fails the run. |
| It takes a stranger's `EPERM` for an answer only if an `fstat` succeeds. | Yes. | Yes. The `fstat` comes after the call that is judged. |
| [On tmpfs](../bugs/tmpfs-shows-zeros-beside-a-truncate.md) it does not read during a truncate. | Yes, there. | Yes. A real run is unchanged. |
| `amid_a_long_read` opens only for reading where mappings are writable. | It met [a known limit](../bugs/a-long-read-sees-half-a-write.md#what-is-left) on those seeds. | On the others. That limit has no test. |
| The new tests of [the trash](../bugs/the-trash-went-for-spared-files.md) and of [a quota](../bugs/a-quota-refused-for-a-departed-nodes-deleted-files.md) lose cases. | No, but a part of their fix was taken back. | Their limits of time are stricter. Of the lost cases, one of each is expected to fail, and the rest have no test. |
| `shows_a_directory_twice` tells directories apart by number and birth. | It asked for one remedy, another number. | Stricter: it also covers listings and a move. The real clients keep `serverino`. |
| `lists_a_damaged_file` wants the name listed and its open refused. | It asked for one remedy, a failed listing. | Yes. A job gets the same, and `tar` and `rsync` report the error. |
| The SMB test client, and the tests of shortages and obstacles | Only helpers have moved. | Yes. |
| N8 no longer says that `fallocate` zeroes, and the changelog says less of overload. | Both claimed what had been given up earlier, or is a listed bug. | R19 and X7 got stronger. |
| The manual let a file count against a quota for a minute if a fenced node had just removed it. | No. | **No:** that weakened O43 to fit a bug. Those words were taken out again. |

**The proof that [only Linux can end a short read](../bugs/a-cached-read-ends-short-before-an-error.md) holds,** within the three ways out that it names. Its list of what is left was too short, and has been mended.
At a damaged block, `sendfile`, `splice` and a `preadv` of 1,000,000 bytes in 500 segments all ended short, and their `close` succeeded.

## The gateways

The nodes were of `15f29581`, and the modules of `8c8b1bf2`, `e810017d`, `8d7d60aa` and `98b24f51`, with two drafts of the last. The workstations were emulated guests. No find takes a fault. Each repeated, and passed with its trigger left out or with the old module.

| | Promise | What happens over SMB | Cause | At `23b594c7` | Outcome |
|---|---|---|---|---|---|
| 1 | B1, O23 | A viewer has `f` open, and a job moves it to `g`. `cp new g` empties `g`, and fails. | A query failed if one of the file's names was gone and a handle could write. | No | [Fixed](../bugs/a-save-over-smb-read-back-the-old-version.md#more-ways-to-the-old-handle) |
| 2 | B7, O23 | A program takes an `flock` and forks, and the child calls `fstat` and ends last. While another program there shares the handle, the lock stays, and that program's own `flock` hangs. | `sharers.c` takes the heir for a stranger. | No | [Open](../bugs/linuxs-smb-client-unlocks-too-soon.md#at-anothers-close) |
| 3 | C9, O23 | A file is open under two names, and a job removes one. A write to that name goes into the other's file, and a save fails and leaves an empty one. Once the client has turned `serverino` off, a copy onto that name empties its source. | A query cannot tell which name it is for. | Yes | Open |
| 4 | O23 | One share lies in another, and a file is open through the inner. Through the outer it says `EBADF`, if that has another file under the inner path. | `orphans.c` looks each handle's name up in the share of the current request. | No | Fixed |
| 5 | B1, O23 | With Linux's default options, a viewer has `f` open, and the name gets a new file. Within the second that the client trusts its cache, `cp new f` empties that file, and fails. | The open was refused only for handles of the new file, but the client asks through the old one. | After a job's save | Fixed. If the name is only gone, a save in that second still fails, and leaves an empty file. |
| 6 | O23 | A program has a log open only for writing, and a job rotates it. Others there get `EBADF` or `EBUSY` for it. | That handle counts against the file's names, though the client never asks through it. | No | Fixed for the log's name. The rotated file still fails under its new name. |

### What held

With Linux 6.12 and Samba 4.17, unless it says otherwise, and compared with tmpfs or with the programs' own counts:

- Seven programs that save or read, after seven kinds of change of a viewed file's names: no damage in 154 cases, nor in 132 each with Linux 6.1 and with Samba 4.22. But nearly half failed with `EBADF` or `EBUSY`, while the viewer had the old file open. The backup's name and other links had worked at `23b594c7`.
- Counts under byte-range locks and appends under `flock`, by three programs on two workstations and a job: none of 3,502 each was lost. Two runs of the five had Linux 6.1 or Samba 4.22.
- Locked counts by SMB 2.1, and by 3.1.1 with encryption. Writes without a lock, beside another program's unlocks.
- `git`, `tar`, `rsync`, `cp -a`, `cp -al`, `sed -i`, `gzip`, saves by `vim` and a log's rotation.
- 31 uses of one directory under two names, [since that was mended](../bugs/a-linked-directory-hides-that-two-files-are-one.md): no loss with the manual's options, also with Linux 6.1 and Samba 4.22.
- `tar`, `cp` and `rsync --delete` of a folder with damaged inodes: each reported the error, and the copy kept its good files. A listing that meets damage after 1,589 names fails, also with Linux 6.1.
- 57 random histories of a workstation and a job over NFS.

### Leads

- Those counts stood still once for 6 to 9 s in three runs of five, and for 8 s with the old module. That was not traced.
- SQLite on a workstation only ever said "database is locked" beside a second writer there and a job, with the old module too.
- With a viewer on its backup, `vim` ended with 0 and left no backup, with the old module too.
- By reading, a client that has a lock on any bytes of a file passes other clients' mandatory locks through its other handles (`our_check`).
- Not tried: faults while an unlock waits, mounts for several users, Windows and macOS.
