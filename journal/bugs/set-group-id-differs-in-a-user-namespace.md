# Root of a user namespace leaves another set-group-ID bit than on tmpfs

**Open.**

## How it showed

Found by an independent tester. Root of a user namespace wrote to a file of mode 2766, whose user and group were mapped. It became 766, and stays 2766 on tmpfs. He removed the ACL of a set-group-ID file whose group was not mapped. The bit stayed, and goes on tmpfs. Truncates agree. Nothing was compared with ext4.

## Cause

From reading: for a write, `Sender::keeps_set_id` answers both whether the caller has `CAP_FSETID` in the first namespace and whether he has it over the file. `removexattr_for` never changes the mode.

## What was tried

No fix was tried.

## Test

[set_group_id_in_a_namespace.py](../../tests/known-bugs/names/set_group_id_in_a_namespace.py) is expected to fail.
