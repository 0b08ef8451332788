# The operator's files were misread

**Fixed.** Found by a tester (a model), from public bug reports about other file systems, and by a reading of systemd and libmount.

| How it showed | Cause | Fix |
|---|---|---|
| A CHAP user that is an IQN could not log in. | The line was cut at its first colon. The stand-in disk shares the parser, which hid that. | Each colon of a line that begins with `iqn.` is tried, the last first. A portal remembers which one worked. |
| A line with `#` counted, and the error blamed the array. | There were no comments. | There are. |
| With `export ALLMEND_VOLUME=` or `VOLUME=`, any volume mounted. | systemd drops the first, and nothing reads the second. | The unit runs `allmend check-config` first. |
| Nobody could log in at boot while a fence waited. | The unit came before `remote-fs.target`, and logins come after. | That order is gone. |
| `umount -N` synced the wrong directory. | The helper runs in the caller's mount namespace. | It syncs through `nsenter`. |

| Not built | Why |
|---|---|
| Always cut an IQN's line at its last colon | It breaks a file that works: an IQN without a colon, and a secret with one. |
| Try the first colon first | It would send no part of such a secret as a name. But the common case would then fail a login at every start, and arrays raise alarms for those. At least 12 bytes are never sent. |
| Have the mount look at its environment | It never sees a line that systemd has dropped. |
| Require `ALLMEND_VOLUME`, or refuse every unknown name | Files without it, or with `TZ`, work today. |
| `JobRunningTimeoutSec`, and keep the order | The services that require the unit would then fail for good, where they now wait. |

**Tests.** `tests/commands/as_typed.rs`, `a_user_may_be_an_iqn_and_a_line_may_be_a_comment`, `also_for_a_mount_in_another_namespace`, and `scripts/test-against-lio`, whose targets cut one line in both ways. The order at boot is checked only in the unit's text.

## A setting that is glued to the line before

A tester (a model) found that `check-config` passed `SCRUB_OPTIONS="--rate 200M"ALLMEND_VOLUME=…`, which `echo >>` makes of a file without a last newline. The mount then took any volume.
A value that contains a known name and `=` is now refused. `a_line_of_the_units_file_that_would_do_nothing_is_named` has the case.

A name that is set twice still passes. The last one wins, as systemd documents, and to append a line is a common way to override the example's.
