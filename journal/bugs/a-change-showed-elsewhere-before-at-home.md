# A change showed on another node before it showed on its own

**Fixed.**

## How it showed

`torture` failed once, in the tests. While a `chown` was under way on one node, a second node showed the new owner, and 5 ms later the first still showed the old one.
A seed of the simulator, 406906, had just shown the like: a name was absent on the node whose `rename` was making it.

## Cause

A call ends its own kernel's timeouts when the file system has returned. A recall ended them too, but only if the lock left the node. A reader needs less: the lock is only lowered to shared.
A `chown` waits for the file's openers within the file system, and they take the lock in just that way. So for up to 40 ms the kernel at home went by what it had.

It is older than the gates: `2f872a54` showed it in 15 of 16 aimed tries. The gates give files a timeout sooner, so chance met it.

## Wrong guesses

The new timeout in the reply that makes an inode was suspected first. And two programs that called `stat` by path at random moments found nothing, on old code or new. The third used `fstat` without a pause.

## Fix

Any recall, one that only lowers the lock too, ends the timeouts and doubts a directory's absences. That costs one `GETATTR` after it. The aimed tries then failed 0 of 16. Seed 406906 passes too, but the fix changes its course, so that proves little.

Test: `a_new_owner_that_another_node_has_seen_shows_on_the_node_whose_chown_is_still_under_way`.
