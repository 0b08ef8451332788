# Linux's SMB client unlocks too soon

**Open.** Both cases lose updates with no fault. In each, the server gets just what a sound program could send. NFS has neither. The causes are inferred from trials, and were not checked against that release's source.

## Before its writes

**Found by** a tester (a model). With the client of 6.12, and not that of 6.1, 80 increments under `fcntl` locks gave 41. `cache=none` or an `fsync` before the unlock cures it.

**Cause.** The client keeps a write in its cache though it has no lease, and `cifs_setlk` sends the unlock without it. The write comes at the next read, sync or close.

| Lever | Why it fails |
|---|---|
| Grant a lease | The client then keeps its locks to itself too. |
| Keep the lock until a write has come | A program that locks and finds nothing to change would keep it for ever. |
| Refuse a write without a lock | The late write mostly comes under the program's next lock. |
| Refuse write locks to such clients | No request shows the mount's `cache`. So that would also refuse every program that syncs first, such as SQLite, and no option could allow them again. |

None was built. The last is the narrowest refusal that would end the loss, and is too wide to ship.

**The smallest change** is in the client: write the file's pages out before an unlock, as NFS does.

**Test.** `an_smb_write_that_its_unlock_has_overtaken_spares_a_jobs_work` is expected to fail. It sends the requests in that client's order.

## At another's close

**Found** while trying [the fix for `flock`](a-workstations-lock-missed-jobs.md), with the clients of 6.1 and 6.12. A program had an `flock`. Another on that workstation opened the file with the same flags and closed it, and then a job got the lock.
`cache=none`, `closetimeo=0` and `nolease` made no difference. `fcntl` locks hold.

**Cause.** The client gives the second open the first one's handle. At the close, `smb2_unlock_range` ends every `flock` of that handle.

A request has a field for its process, so the server could keep the lock until the close if that is not the one that took it. But a shell's `flock 9; flock -u 9` sends the same, and would then keep everybody waiting. That was not built.

**The smallest change** is in the client: unlock only what the open file that is being closed has locked.

**Test.** `an_smb_clients_flock_outlasts_another_programs_close` is expected to fail. It too only imitates that client.
