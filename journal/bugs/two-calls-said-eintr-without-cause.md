# A free lock, and a `fallocate` on a leaving node, said `EINTR`

**How it showed.** Testers (models) found both. Under a 1 ms timer, 3 to 8% of blocking requests for a free lock said `EINTR`, if another node had had it last. And a `fallocate` said so without any signal, when its node got `SIGTERM`.

**Cause.** A signal also ended a lock's first try, which waits only for messages. A node that leaves cuts a `fallocate` short by the same means as a kill, and passed that error on.

**Fix.** After a signal the lock gets a last try, of up to 0.7 s, so that a killed job still ends within a second. The `fallocate` says `ENOTCONN`, like every other call then.

**Test.** `a_lock_that_is_free_is_granted_in_spite_of_a_signal` and `a_fallocate_that_a_leaving_node_cuts_short_is_not_told_of_a_signal`.

**Cost.** A signal ends a wait for a lock one round trip later.
