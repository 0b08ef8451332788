# A workstation's lock did not keep jobs out

**Found by** a tester (a model), with Linux's own clients and no fault.

**How it showed.** A workstation and a job counted under `flock`, over NFS or SMB. 80 increments gave 51 to 55.

**Cause.** Both clients send an `flock` as a lock of all bytes, and both servers take that by `fcntl`. A node keeps the two kinds apart, as Linux does.

| Option | |
|---|---|
| A setting | Neither server has one. |
| On an exported node, a lock of all bytes meets both kinds | Local programs there would meet it too, and one that takes both kinds would wait for itself. To exempt them takes a look at the caller. |
| **[The modules](../decisions/gateway-modules.md) take an `flock` beside it** | Chosen. It changes no message or table of the nodes, and works with older ones. |

The `flock` comes first, without waiting, and is put back if the other lock fails. Samba's module acts above its `fcntl`, since Samba makes a write lock through a descriptor for reading a read lock.

**Cost.** A workstation's `fcntl` lock of all bytes also meets jobs' `flock`, as the two cannot be told apart. Each such lock takes two of the node's. [Linux's SMB client can still drop some](linuxs-smb-client-unlocks-too-soon.md#at-anothers-close).

## A read lock ended with another handle

**Found** by reading Samba's `posix_lock_list`, and shown with Linux's client. Two programs on a workstation had read locks through two handles. When the first closed the file, a job got a write lock.

**Cause.** Samba takes no `fcntl` lock on bytes that its process has locked already. That dates from locks that belonged to the process; these end with their descriptor.

**Fix.** `smbd:force process locks` was tried first, and changed nothing in that trial. The module now shows Samba only the locks of the handle in question. That rests on the size of one record of Samba's, and on its first field.

**Tests.** In `tests/workstations/open_files.rs`: `an_nfs_clients_flock_and_a_jobs_exclude_each_other` and the two after it.

## Another program's unlock ended the `flock`

**Found by** [a tester (a model)](../checks/clients-and-programs-at-23b594c7.md). Two programs had read locks of all bytes over SMB. One unlocked, and a job got an exclusive `flock`.

**Cause.** They shared a handle, and the module ended its `flock` at the first unlock.

**Fix.** It ends with the handle's last such lock. The module now also reads the range in Samba's record.

**Test.** `an_smb_clients_read_lock_keeps_a_jobs_flock_out_until_its_last_holder_unlocks`.
