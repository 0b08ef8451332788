# Root of a user namespace had the wrong rights

**Fixed.**

## How it showed

Found by an independent tester, in plain use. Root of a rootless container got `EPERM` from `chmod`, `utimes` and `setfacl` on its users' files if their group was not mapped, as in a set-group-ID project directory. Its truncate kept set-user-ID.

## Cause

The node had one rule for all capabilities: the file's user and group must both be mapped. Linux has two more. To act as the owner takes only the user, except in a sticky directory. To keep set-ID bits across a change of contents takes `CAP_FSETID` in the first namespace.

## Fix

`Permissions::check_owner` and `mode_after_write` follow those rules.

## Test

`root_of_a_user_namespace_has_the_rights_that_a_local_file_system_gives_him`, in `cli/tests/permissions.rs`.
