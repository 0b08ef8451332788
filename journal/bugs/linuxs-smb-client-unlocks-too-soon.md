# Linux's SMB client unlocks too soon

Both cases lost updates with no fault, and NFS has neither. Both were given up at first, since the server gets just what a sound program could send.
A second reader (a model) then went through the client's source, of a release after 6.12. It confirmed both causes, and found a way round each. **Parts of both are still open.**

## Before its writes

**Found by** a tester (a model). With the client of 6.12, and not that of 6.1, 80 increments under `fcntl` locks gave 41. `cache=none` or an `fsync` before the unlock cured it.

**Cause.** The client keeps a write in its cache though it has no lease, and `cifs_setlk` sends the unlock without it. The write comes at the next read, sync or close.

**Fix.** `cifs_oplock_break` writes the file's pages out and waits for them, whether or not the client has an oplock. So [the module](../decisions/gateway-modules.md) follows such an unlock with a break (`flushes.c`).
The node keeps the lock until the client answers or closes the handle. No timeout ends it.

- The unlock's reply cannot wait for the answer: the client holds `lock_sem` during the first, and needs it for the second. So that client's next lock of the file waits instead.
- A break to "none" is not answered, and one to level II lets the client cache reads. The module sends `0x10`, which the protocol does not have and the client takes for no rights.
- So it must be sure of the client. That is one which asks for generic rights, the file's number and a durable handle. With `nolease` or `enable_oplocks=0` Linux asks for no such handle, and with the second it has no credit to answer with.

The client sends cached writes through any handle of the file, and Samba refused them for the lock of another. That lost 79 of 160 writes with two handles, though with an error. One handle's lock now lets that client's others through.

| Lever | Why it fails |
|---|---|
| Grant a lease | The client then keeps its locks to itself too. |
| Keep the lock until a write has come | A program that locks and finds nothing to change would keep it for ever. |
| Refuse a write without a lock | The late write mostly comes under the program's next lock. |
| Refuse write locks to such clients | No request shows the mount's `cache`. So that would also refuse every program that syncs first. |
| Send the break right behind the reply | Built. It found `lock_sem` taken, slept for 10 ms, and kept the handle open past the program's close. 35 of 100 saves that followed then got `EBADF`. After a pause of 5 ms none did. |

**Cost.** Others get a write lock 5 ms and a round trip later than its unlock has returned, and other SMB clients cannot read those bytes meanwhile. Mounts with `cache=none` pay that too.
In an emulated guest, a lock, a write and an unlock took 4.3 to 5.8 ms. They had taken 3.5 ms without sending the write.
While one of Linux's handles has a lock, its other handles of that file also pass the locks of other clients.

**Checked** with Linux 6.12 and 6.1, Samba 4.17 and 4.22, and SMB 2.1 to 3.1.1, also signed and sealed. No increment was lost, and no handle stayed open.

**What is left.** Mounts with those two options, and a lock that is taken through a descriptor for reading. **The smallest change** is in the client: write the file's pages out before an unlock, as NFS does.

**Tests.** In `tests/workstations/open_files.rs`: `the_lock_of_linuxs_smb_client_lasts_until_it_has_sent_its_cached_writes` and the one after it. `an_smb_write_that_its_unlock_has_overtaken_spares_a_jobs_work` is the case of `nolease`, and is expected to fail.

## At another's close

**Found** while trying [the fix for `flock`](a-workstations-lock-missed-jobs.md), with the clients of 6.1 and 6.12. A program had an `flock`. Another on that workstation opened the file with the same flags and closed it, and then a job got the lock.
`cache=none`, `closetimeo=0` and `nolease` made no difference. `fcntl` locks hold.

**Cause.** The client gives the second open the first one's handle. At the close, `smb2_unlock_range` ends every `flock` of that handle.

**Fix.** If the server refuses that unlock, the client keeps the lock, and the close succeeds. Each request names its process, and an open that is given a handle first looks the name up through it.
So the module refuses the unlock of an exclusive `flock` if it is not the holder's, and both processes have opened or queried the handle (`sharers.c`).

| Option, not built | Why not |
|---|---|
| Refuse every unlock but the holder's | In `(flock 9; …) 9>f` the holder has ended, and the shell unlocks. So does the command of an `flock` that was killed. A program that waits there keeps the handle open, and would wait for ever. |
| Confirm the unlock, and keep the node's lock | The client forgets the lock, so the holder's own unlock is never sent. |

**Cost.** A child that has inherited the lock and has looked at the file passes for a stranger, once. Its `LOCK_UN` says `EACCES`.
If its close was the last, the lock stays until every program there that shares the handle has closed it, and one of those that waits for the lock must be interrupted.
A tester (a model) showed that with Linux's client. The heir sends just what a stranger does, so the fix stays: the old bug let two programs have one lock. `an_smb_clients_flock_ends_with_an_heir_that_has_looked_at_the_file` is expected to fail.
Seven ways to use `flock` from a shell, with three scripts at once, counted right and never hung.

**What is left.** The lock is still lost in these cases:

- A process has locked a descriptor that it did not open, as `flock 9` does.
- The lock is shared, or the holder itself opens and closes the file again.
- The client leaves the lookup out, which it does for 1 s after the last unless it is mounted with `actimeo=0`.

**The smallest change** is in the client: unlock only what the open file that is being closed has locked.

**Tests.** `an_smb_clients_flock_outlasts_the_close_of_a_program_that_has_looked_the_file_up`. `an_smb_clients_flock_outlasts_another_programs_close` has no lookup, and is expected to fail. All these tests only imitate that client.
