# A successor gave up over what would have passed

Found by testers (models). The tests are in `tests/rejoining/obstacles.rs`.

| How it showed | Cause | Fix |
|---|---|---|
| The mount died if its successor met a plain `fsck`, or found all slots taken. | Any error of the join but the disk's was final. | It tries again each second, as it does if its address is away. A repair still ends the mount. |
| A descriptor said `ESTALE` for good if its inode was unreadable for 10 s during a takeover. | Any error disowned the inode. | Only a freed or damaged file is disowned. Any other says `EIO` until it has been opened again. Its locks are lost, and bar their job. |
| After a kill of the watchdog, the next reload held all calls for a minute and then ended the mount. So did a kill of both node and watchdog. | Nobody watched it, and a successor waited for its word. | The node starts another. A successor that finds it dead shuts the gate and drops the pages itself, and takes none to have gone in time. |
| An upgrade onto a busy `--metrics` port lost all locks. | It waited 30 s for the port, which is as long as trustees keep them. | It waits 2 s. |
| A running program got `SIGBUS` at a takeover if its file had ever been touched. | A write is told by the `mtime` from the open. | The node notes the `mtime` four times a second. A `touch` just before the fault or during it still counts as a write. |
| A reload started the old release again if `allmend` was a symbolic link that had been switched. | The supervisor kept its resolved path. | It keeps the path by which it was started. |
| `--confirm-within 0` made the node spin. | A sleep of no time does not yield. | The time is at least 0.1 ms. |
