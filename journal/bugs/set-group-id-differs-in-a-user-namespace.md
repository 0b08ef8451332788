# Root of a user namespace leaves another set-group-ID bit than on tmpfs

## How it showed

Found by an independent tester. Root of a user namespace wrote to a file of mode 2766, whose user and group were mapped. It became 766, and stays 2766 on tmpfs. He removed the ACL of a set-group-ID file whose group was not mapped. The bit stayed, and goes on tmpfs. Truncates agree. Nothing was compared with ext4.

## Cause

From reading: for a write, `Sender::keeps_set_id` answers both whether the caller has `CAP_FSETID` in the first namespace and whether he has it over the file. `removexattr_for` never changes the mode.

## Fix

A request's word that its sender lacks `CAP_FSETID` counts only for a sender in the node's own user namespace. For any other, the node goes by `/proc`. It looks only if the file has a set-ID bit.

The removal of an ACL is no bug: ext4 keeps the bit too, and only tmpfs clears it.

## Test

`root_of_a_user_namespace_keeps_set_group_id_on_a_plain_file_whose_group_is_mapped`, in `tests/exactness/privileges.rs`.
