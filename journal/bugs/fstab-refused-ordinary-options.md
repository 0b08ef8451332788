# `/etc/fstab` refused ordinary options

**Found by** a tester (a model).

**How it showed.** A line with `user`, `noexec` or `relatime` did not mount, nor did one whose option `-o` repeated. `mount -s` dropped `noexec` in silence.

**Cause.** The helper knew few generic options, and passed on each that it got.

**Fix.** `noexec` is applied. Options about users and times of access are ignored. The last value wins.

**Test.** `tests/commands/ways_to_mount.rs`: `a_line_in_fstab_may_have_the_usual_options_and_repeat_one`.
