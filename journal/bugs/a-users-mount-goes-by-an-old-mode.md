# An ordinary user's mount went by an old mode

What is said to be left on a node without privileges has ended: [such a node is now refused](../decisions/single-user-mounts.md#then-the-refusal).

**Open for a moment in each second, for a caller that the node may not trace and that starts from the file itself. Open for any caller whose check stalls for a second.**

It grants nobody a right any more: such a mount [serves only its own user](../decisions/single-user-mounts.md).

## How it showed

On an ordinary user's mount, three programs read a directory's ACL in a loop. After each of 30 `chmod 0` on another node, `access` still allowed it. The kernel itself reads the ACL in most checks for a user who is not the owner.

## Cause

The kernel judges by the mode that it has stored, and discards a reply that a notification has crossed. Each reply with an ACL comes with such a notification, so that the kernel keeps none.
Root's node stores a new mode by a `stat` of its own. An ordinary user's has no file handles, and could reach only open files. It sent the new mode in its replies, and after 0.2 s took it for stored.

## Fix

A reply with a mode that the node cannot store begins a lull of up to a second, in which ACLs and writes wait (`fuse/src/cache/rights.rs`). A call by path asks again after its lookup, and no ACL crosses that.
The mode counts as stored only after such a second reply, which ends the lull. The node also reaches a caller's working directory now, through `/proc`.

A call that starts from a working directory or a descriptor sends only one request, which could be crossed before the node had read it. So a read of the ACL that finds a new mode begins the lull itself.

That holds only if the ACL's reply follows its reading at once. But in between the node may look at the caller, on another thread. It used to do so for 0.2 s after a change of mode. Once it did so until the mode was known to be stored,
the next `chmod` often fell into a look, and began no lull. The node now reads the mode again after the look. Beside twelve busy loops on four cores, `so_it_does_in_the_working_directory…` failed in 0 of 50 runs of `4eb8f01`,
17 of 50 with the longer looks, and 0 of 50 with the second reading. `and_also_if_the_mode_changes_while_the_node_looks…` makes the look slow.

## What was tried

A lull must end, since nobody may ever ask for the mode. The ACLs that have waited then cross a request that is just on its way.
It ends by the clock, so a machine that stalls for a second in the middle of a check does the same, and then to any caller. The tests play such a round again.
`ESTALE` would make a walk ask again, but the request looks like that of `fstat`, which would fail.
Only calls that send no further request are let through: the node checks the others again.

## Test

`an_ordinary_users_mount_goes_by_the_mode_that_another_node_has_set`, in `tests/commands/installing.rs`.
Also `so_it_does_in_the_working_directory_of_a_program_that_its_node_may_not_trace`. `and_even_if_that_programs_request_is_a_second_on_its_way` there is expected to fail.

## Cost

On such a mount, a user who is not a file's owner can wait a second for his first check, after another node has changed its mode. So does each read of its ACL, until the file has been used by its path.
