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

## What is left

Over a second can pass between a thread's reading of a directory's mode and the moment at which the node takes up its request, or it finds the ACL kept. That takes a starved thread, or a node that stops just after storing the new mode. A local disk has the same race, with no such bound.
No test can stop a thread there. Only keeping no ACL would end it, and with that no name, since the notification that drops an ACL also closes the [gate](../decisions/gates.md). That was not built.

## Test

`a_check_that_overlaps_the_removal_of_an_acl_goes_by_one_state_or_the_other` and the two after it, in `tests/exactness/unasked.rs`.

## Cost

A look into `/proc` for each thread's first request for the ACL, while the kernel keeps an inode whose mode another node has changed.
