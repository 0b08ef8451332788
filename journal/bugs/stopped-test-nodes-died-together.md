# The nodes that tests had stopped all died at one instant

## How it showed

Twice, every node that a test had paused with `SIGSTOP` ended at the same moment, even in separate farms. The nodes that were running went on. Once it was seen that the shell which had started the tests exited just then.

## Cause

It is no fault of the nodes. They share the tests' process group, and a group that loses its last link to a shell while it has stopped members is sent `SIGHUP` and `SIGCONT`. Two `sleep`s, started in the background by a shell that then
exits, showed the same: the stopped one died of `SIGHUP`. The second time was not traced, but fits.

## Fix

None in the code. Start long runs with `setsid`. `nohup` is not enough, since the `SIGCONT` then ends each pause early.

## Test

None.
