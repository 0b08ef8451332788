# A check went by a mode without its ACL

## How it showed

In a trial of [the kernel's checks](kernel-allows-without-asking.md), 23 of 32,304 opens that raced a change of ACL were refused, though both the old state and the new allowed them. `access` could also allow what neither did.

## Cause

`acl_permission_check` reads the mode, and then asks for the ACL. If another node has removed that meanwhile, it goes by the old mode alone, whose bits for the group were only a mask.

## Fix

If the mode has just changed and there is no ACL, a check is given the ACL that says what the present mode does. A program that reads the attribute is still told that there is none.
The two send the same request, so the node looks at the caller's system call. Where it may not, the race remains, and the node's own check still refuses what it must.

At first "just" meant 0.2 s, so a thread that was kept off the processor for longer still went by the old mode. Now each thread is in doubt until its first request for the ACL after the change, however late that comes.

A review found that directories were excepted once their mode had stood for a second, since the kernel may then keep their ACL. So a check whose request waited that long, as on a paused node, was allowed what neither state allowed. The exception is gone.

## What is left

A thread can stop for over a second in the few instructions between reading a directory's mode and its kept ACL, while another thread has the new one kept. It then sends no request. A local disk has the same race, with no such bound.
No test can stop a thread there. Only keeping no ACL would end it, and with that no name, since the notification that drops an ACL also closes the [gate](../decisions/gates.md). That was not built.

## Test

`a_check_that_overlaps_the_removal_of_an_acl_goes_by_one_state_or_the_other` and the two after it, in `tests/exactness/unasked.rs`.

## Cost

A look into `/proc` for each thread's first request for the ACL, while the kernel keeps an inode whose mode another node has changed.
