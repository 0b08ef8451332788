# `nosuid` was ignored beside `allow-suid`

## How it showed

xfstests' generic/128 adds `-o nosuid` to the usual options. Where those had `allow-suid`, set-user-ID programs still took effect. So it was with `nodev`.

## Cause

`mount.allmend` took both for options that ask for what a node does anyway, and dropped them.

## Fix

At a new mount, `nosuid` and `nodev` win, wherever they stand.

## Test

`nosuid_and_nodev_win_over_options_that_allow_those`, in `tests/commands/installing.rs`.
