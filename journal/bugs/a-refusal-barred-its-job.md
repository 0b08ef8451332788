# A refused change barred its job at a takeover

Found by two testers (models). With `--rejoin`, a job's `rmdir` said `ENOTEMPTY` while a stranger made files elsewhere. A kill of the node then barred 16 of 24 such jobs, which had changed nothing.

## Cause

A refusal may rest on any open transaction, so its job was staked on all of them. Only a success waited for their commit, and was spared.

## Fix

A refusal waits for that commit too. If the node ends meanwhile, its successor judges the call afresh. To drop the stake without the wait would let a job go on that was refused for a lost name.

A refused write waits too, and so does a refusal on a file with buffered writes, for those. Two refusals tell the program nothing, and so put it at no stake: the one that has the kernel make a copy by itself, and the `ESTALE` that has it look again.

## Cost

With `--rejoin`, a refused change waits for one commit if the node has any open. So `mkdir -p` of what exists is slower on a busy node.

## What is left

The job is still staked by a `copy_file_range` that fails, and with a raised `--confirm-within` by any refusal on a file with unconfirmed writes. These have no test.

## Tests

`tests/rejoining/refusals.rs`.
