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
