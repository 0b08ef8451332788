# What testers found in the fixes since `c7713e51`

Each tester was a model, had Linux 6.18, and wrote none of the code. Each bug has its own file under [bugs](../bugs).

| Commit | Part | Finds | Of those, caused by a fix |
|---|---|---|---|
| `38eab440` | A record of calls and shell jobs, against the promises | 9 | 3 |
| `38eab440` | Mappings, direct reads and rings, also in containers | 6 | 2 |
| `38eab440` | The ways to mount, 800,000 names, backups | 6 | 1, in part |
| The fixes up to `8e6a5521` | Barred jobs, SMB, overlays, the trash, scrub | 8 | 6 |

The record had 613,286 calls and 9,046 shell jobs, under 420 random faults. No confirmed data was lost, no read was stale, and `fsck` was clean. Eight of its nine finds took an aimed fault.
Of the 322 promises, 55 held, 15 held in part, 14 broke and 238 were not reached. An earlier record, of `c7713e51` itself, had 171 that held, 14 that broke and 137 that it did not reach.

## 2,000 faults under shell jobs

`rejoining::shell_jobs` ran four times with `ALLMEND_TEST_FAULTS=500`, on debug builds of `988601a5` and a busy machine. No mount died during the faults. Of 91,818 jobs, 1,342 failed, and none ended with 0 and wrong output.
On `c7713e51` the test fails within 100 faults, since later jobs no longer succeed.

**Two of the four runs failed at their end:** all three nodes were told to leave, and one was fenced as it did so. That is not traced.

The test first demanded that no job fail on a healthy node. SQLite did, since the first `fsync` of a file that has lost a write reports that on any node. The test now allows just that error, by SQLite's own log.

## Not tried

Linux 6.1 and 6.12 under load, NFS with the kernel's client, and the whole of a package's installation.
