# A job stood still in a moved directory, or got ESTALE for its own files

## How it showed

After another node had moved a working directory:

- Every call in it, even `open("frame")`, waited for 30 s and more and then said `ESTALE`, while other programs of its node kept the old parent busy.
- Every call said `ESTALE` for good if a directory on the new path had been bind-mounted on itself, or if the volume was reached only by a bind mount.
- A `mkdir` and a `rename` in it held each other up for 30 s, and with them every rename between directories on that node.
- A `rename` through a symbolic link to `..` replaced a file in the old parent, if the kernel had not followed within 0.1 s.

## Cause

[The wait for the kernel to follow](a-slow-node-follows-a-moved-directory-late.md) held up every call but a rename, whether or not it walked `..`. Following only tries its locks (`__d_unalias`), so a busy parent can starve it.
The kernel also checks permissions with the directory locked. A `mkdir` waited there, and a rename waited for its lock while it held the one that following needs. The node's own walk gave up at any mount.

## Fix

After 0.1 s any call goes on that has `..` neither in its paths nor in a symbolic link that it has looked up. Any other is sent back after a second at most, so that it lets go of its locks, and waits in its second try.
Where something is mounted in its way, the node's walk goes on in a private copy of the mount. [What is left](the-parent-of-a-moved-directory-is-out-of-reach.md).

## Test

In `tests/coherence/moving.rs`: `a_job_works_on_in_a_directory_that_its_node_has_yet_to_follow`, `no_symbolic_link_leads_to_the_old_parent`, `a_directory_is_followed_although_something_is_mounted_on_its_way`
and `a_call_that_waits_for_its_directory_to_be_followed_gives_way_to_a_rename_that_hinders_that`.

## Cost

Until the kernel has followed, each check of the directory's permissions still takes up to 0.1 s.
