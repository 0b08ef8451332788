# A check went by a mode without its ACL

## How it showed

In a trial of [the kernel's checks](kernel-allows-without-asking.md), 23 of 32,304 opens that raced a change of ACL were refused, though both the old state and the new allowed them. `access` could also allow what neither did.

## Cause

`acl_permission_check` reads the mode, and then asks for the ACL. If another node has removed that meanwhile, it goes by the old mode alone, whose bits for the group were only a mask.

## Fix

If the mode has just changed and there is no ACL, a check is given the ACL that says what the present mode does. A program that reads the attribute is still told that there is none.
The two send the same request, so the node looks at the caller's system call. Where it may not, the race remains, and the node's own check still refuses what it must.

At first "just" meant 0.2 s, so a thread that was kept off the processor for longer still went by the old mode. Now each thread is in doubt until its first request for the ACL after the change, however late that comes.

A review found that directories were excepted once their mode had stood for a second, since the kernel may then keep their ACL. So a check whose request waited that long in the node was allowed what neither state allowed.
To take the exception out failed: if each call comes from a new thread, no ACL is ever kept, and `a_quiet_directory_is_closed_at_once…` saw no call without a request. Now the mode must have stood already when the node takes the request up.

That still took a second for proof. A thread that was starved for longer between its two readings found the answer kept. A local disk has the same race, and so has CephFS. NFS asks the server.

**Now no time counts.** Attributes say whether their mode may have come with an ACL (`Attr::may_have_acl`). Once such a mode has given way to another, the kernel never again keeps that this inode has no ACL,
and each thread's first request is in doubt. A successor learns that from the inode's record. No other inode is in doubt at all.

The node reads nothing for this. It knows if it has read the ACL, or if the file's tree is only its root. Otherwise it assumes one, as it does for attributes that a directory's owner has sent.
Any later word that the same mode stands without an ACL clears that, since a check may then go by this state.

| Option | Outcome |
|---|---|
| Keep no ACL after any change of mode | Not built. The notification that drops an ACL also closes the [gate](../decisions/gates.md), so each directory that ever had a `chmod` would lose its own. |
| Have the kernel keep the ACL that says what the mode does | Not built. Checks would be right and free, but `getxattr` would show an ACL that does not exist. |
| A flag in the inode | Not built. Older nodes would not set it. |

## Test

`a_check_that_overlaps_the_removal_of_an_acl_goes_by_one_state_or_the_other` and the three after it, in `tests/exactness/unasked.rs`.
No test can stop a thread between its two readings, so `the_kernel_never_keeps_that_a_directory_has_lost_its_acl` counts requests. The record for a successor has no test.

`a_quiet_directory_is_closed_at_once…` used to wait for a call without requests after it had removed an ACL. It now does so only in its round without one.

## Cost

In a directory that has lost an ACL, each check by somebody other than its owner sends two requests, until the kernel forgets the inode. For a mount's root that is until it is unmounted.
So it does after a `chmod` of a directory that is large or has an owner, if this node had been shown its old mode and not its ACL.

Each thread's first request for the ACL of such an inode takes a look into `/proc`. That used to hold for every file whose mode another node had changed.
