# The first `scripts/test` on a machine removed `qemu-img`

## How it showed

On a machine that had `qemu-utils` from Debian's backports, the tests that run `qemu-img` could not find it after the setup. A second run of the setup brought it back.

## Cause

`need_packages` installed only what was missing. `qemu-block-extra` conflicts with a `qemu-utils` of another version, so apt removed that.

## Fix

`need_packages` looks again after installing, and installs what has gone.

## Test

`scripts/test` itself, on such a machine. It has no test of its own, since that would have to change the machine's packages.
