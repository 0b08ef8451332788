# Other nodes never heard of an extension whose call was killed

## How it showed

In 2 of 5,000 seeds of `--syscalls --kills all`. A second after a `truncate` or `fallocate` had been killed, a mapping on another node still got `SIGBUS` at the old end, and `splice` stopped there.

## Cause

Such a call extends the file in one transaction and stamps it in another. A kill between the two failed the call, and only a call that succeeds announced its growth. It stayed so until the file's next write.

## Fix

After an abandoned change of a file's contents, the node announces its size unless everybody has it. That is [late](killed-extension-is-announced-late.md), but no longer never.

## Test

`other_nodes_hear_of_an_extension_whose_call_was_killed_before_its_end`, in `tests/recovery/killing.rs`.
