# Where the documents of `548bb41` took back a promise

Found while [the list of promises](../../tests/promises/list.md) was drawn up, whose numbers and abbreviations these are.

The promise stands. Each row is therefore a bug to mend, or a case that must be made to fail openly, and no check may excuse it.

| The document says | Where | It contradicts |
|---|---|---|
| A cached read during or *after* another node's truncate can give zeros, and `SEEK_END` an old size. | sem, FUSE 6; README, not done | B9, B3 (C2, C3, C11) |
| `RWF_APPEND` can overwrite another node's append, even a confirmed one; an appender's offset may be short. | sem, FUSE 7 | B1, B9 (C13) |
| A paused or dead node's mappings and `sendfile` go on showing old data. | sem, FUSE 8 | B9, B10 (F2, F3) |
| A direct `read` into a shared mapping can be lost, though synced. | sem, FUSE 8 | B1, B9 (C7, D3) |
| An attribute or a subdirectory's name can outlast the lease if the caller is kept off the processor. | sem, FUSE 9 | B9, B10 (C9, F2) |
| Before Linux 6.16 a queued mapped page can overwrite another node's write. | sem, last lines | B1, B9 (C7, O8) |
| `getcwd` and `..` of a moved directory go by the old path for good; `rename` can give a needless `EINVAL` or `ENOTEMPTY`. | sem, FUSE 4 | C9, N4; B9 for a read of `../file` |
| `rmdir`, and `rename` over a directory, can fail with `EBUSY`; an `O_PATH` descriptor with `ESTALE`. | sem, FUSE 4 | F1, N1, N3 |
| A new owner's `fsetxattr` of an ACL is refused. | sem, FUSE 3 | C10 |
| Some permissions go unchecked: `.` and `..`, `inotify`, `protected_*`, reading a program of mode 711. | sem, FUSE 1; SEC | X3 |
| `sync` and `syncfs` return with nothing durable before Linux 6.18, or without root or a loop device. | sem, FUSE 10 | The intent of B1 (the brief names only `fsync` and `close`) |
| Locks on directories, leases and the `ETXTBSY` of `execve` hold on one node only. | sem, FUSE 11 | The intent of N6 |
| The simulated kernel fails one seed in 1,700, "and some may lose a write"; four seeds hang. | README, not done; kernel-model | B1, B7, B9, F1 |
| A node that leaves loses dirty mapped pages that find no space or take a minute. Outside systemd, a job that has nothing open on the mount then finds the bare directory. | sem; ops | B1 for what a job then "closes" there; D10 |
| `fallocate` can leave a part of its space set aside, and an extending write's part below the old size can be left half done. | sem | The intent of B2 |
| A fenced node's writes can land for 5 s if the array drops the reservation, or brings back a key; on LIO, if a name is reused. | rec, Limits; disk | B8 |
| A lease is believed after a pause that the clock did not see. | rec, Limits | B9, B10 (F2) |
| A fence that nobody recorded waits 3 minutes if the disk refuses resets; a node that has lost all its paths is fenced only after 90 s. | rec, Limits; mp | B6, B7 |
| A recovery waits for ever behind an unreadable commit, control sector or view, or a damaged journal. | rec, Limits; ops | B6, B7 |
| A node that is slightly too slow is suspected again and again, and never fenced. | rec, Limits | B7, if calls starve |
| If three keepers of a partition die together, locks that they never held wait for their replays. | locks, Limits | B13, F9 |
| A second cut during a survey may cost the larger side a node. | rec, Limits | P1 |
| A node that loses its last registration in a failover stops. | mp, Limits | P5 |
| A thread that waits behind another's call, or for its mapped pages, or outside the node's PID namespace, cannot be killed. | sem; SEC | F7 |
| Freed blocks of a repair's "lost commit" can show another file's bytes. | SEC; fsck | X2, B4 |
