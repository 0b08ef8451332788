# A restore to a new path left a living directory's files in silence

**Found by** the simulator, in `users_gain_nothing_and_lose_nothing_in_random_work`, which is also its test. With `--to`, the removed entries of a directory that still exists were neither restored nor named.

**Cause.** The node spoke of that directory only if it had restored an older one of the same name.

**Fix.** It names every such directory as left behind.
