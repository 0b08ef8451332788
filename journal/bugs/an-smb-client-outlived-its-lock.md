# An SMB client outlived its lock

**Found by** a tester (a model). The gateway's node was killed while Linux's SMB client held an `fcntl` lock. Another node took the lock, wrote and synced. The client then wrote over that, with no error.

**Cause.** The successor killed the client's `smbd`. We had guessed that a client which is cut off gives errors for its open files, and had tried only Samba's own.
Linux's opens them again by name, asks for its locks again, and ignores the answer (`cifs_reopen_file`).

**Fix.** An `smbd` that holds a lock, or has lost one, is never killed. The client keeps its handle, through which every call fails.
A lock can guard other files than its own, so that process can change nothing until the client has closed the file. That is the cost: all programs of that workstation can only read meanwhile.
Such a process passes a call that is in doubt on as an error.

| Other option | Why not |
|---|---|
| Kill it, and refuse the lock to the next `smbd` | The client ignores that. |
| Refuse the file to every new `smbd` | A second open looks like a first, and can come at any later time. |
| Fail all its calls, as for a barred job | It would never be of use again, and the client has no reason to reconnect. |

NFS needs none of this: Ganesha gives no lock back, and Linux's client then says `EIO` for that file.

**Tests.** `an_smb_client_that_has_lost_a_lock_changes_nothing_until_it_closes_that_file` and the two after it. Their client reconnects as Linux's does.

## After a restart of Samba

**Found by** a tester (a model), who showed that it takes no lock. A job published a new version, and Samba restarted. A descriptor of the old version then wrote into the new one, with no error.

**Wrong guess:** this page held that a reopen looks like any open, so that only Linux or Samba could end this. But `cifs_reopen_file` first asks for its old handle, even if that was not durable.
It opens the name afresh only if it hears "not found". Any other error goes to the program.

**Fix.** [Samba's module](../decisions/gateway-modules.md) answers that request with `STATUS_FILE_INVALID`. Programs get `EIO` from their old descriptors, and can open the files again. The clients of 6.1 and 6.12 were tried.
The first version took over `smb2srv_open_recreate`, and changed nothing: Samba says "not found" to Linux's request before it gets there.

**Cost.** After any cut, every file that a Linux workstation had open gives errors, even if nobody has touched it. To spare those would take a record of each handle that outlasts the server.
Nor could it be applied safely, since the fresh open that follows is not tied to the refused one.

**Test.** `after_a_cut_linuxs_smb_client_is_not_led_to_open_its_files_afresh` in `tests/workstations/open_files.rs`.

## What is left

- With the mount option `nolease` the client does not ask for its old handle. To the node that is a new process that opens, locks and writes.
- A client that has lost a lock with its server can still change other files. Nothing says when its programs have closed the locked one, so a refusal could never end. The same goes for NFS, where one process serves all clients.

`nor_does_that_smb_client_if_samba_restarts` does both, and is expected to fail.

**The smallest change** is in the client: mark a file that had locks when it was cut off, and fail its reads and writes. **NFS** does that (`NFS_LOCK_LOST`), and so does **CephFS** (`CEPH_I_ERROR_FILELOCK`). Both fail only that file.
