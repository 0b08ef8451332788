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

## What is left

If Samba or its machine restarts, or the connection breaks, Linux's client still goes on. The node sees only a close, and later an open like any other.
`nor_does_that_smb_client_if_samba_restarts` is expected to fail.

An NFS client that has lost a lock can still change other files, since one process serves all clients.

## Why only Linux or Samba can end it

[The terms](../decisions/what-counts-as-outside.md) say what counts. This holds for the clients of 6.1, 6.12 and 7.3.

**The path.** After a cut, the next use of a file calls `cifs_reopen_file`. That opens it by name and calls `cifs_relock_file`, whose result it drops. The write then goes out on the new handle.
If a job has taken the lock and released it meanwhile, the relock even succeeds. To the node this is a new process that opens, locks and writes, as a new program on that workstation would.

| Lever | Why it fails |
|---|---|
| Refuse the new lock | The client drops the answer. |
| `durable handles = yes` | A handle dies with its `smbd`. When the client hears that, it opens the file afresh. |
| `strict locking` | It refuses a write only while somebody else has the lock. |
| `locking = no`, `posix locking = no` | Locks then succeed, and exclude no job at all. |
| Keep a dead `smbd`'s locks | The client can come back at any time, or never (term 2). And after a broken connection `smbd` unlocks, just as for a program. |
| Refuse the file to new processes, or the share to that workstation | Nothing says when its programs have closed their files, so the refusal could never end (terms 1 and 2). |
| Refuse all locks, or all writes, over SMB | Every client would lose them, Windows too (term 1). |

Only Samba sees a difference: the client names its old session when it sets up the new one. `smbd` uses that just to close the old, and no setting refuses it.

**The smallest change** is in the client: mark a file that had locks when it was cut off, and fail its reads and writes. To heed the result of `cifs_relock_file` is not enough.

**NFS** does that (`NFS_LOCK_LOST`), and so does **CephFS** (`CEPH_I_ERROR_FILELOCK`). Both fail only that file. Nor can a gateway do more for an NFS client, since Ganesha does not say whose call it makes.
