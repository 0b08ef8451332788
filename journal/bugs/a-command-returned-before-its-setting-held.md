# A command returned before its setting held

**Found by** a tester (a model). Just after `trash enable` had returned, another node's `rm` below an inner quota deleted for good. That took no fault.

**Cause.** The walk recorded where the inner quotas now lie, marked itself as done, and only then told the others. The command goes by that mark.
Besides, `quota set`, `quota remove`, `trash disable` and the restore of a quota's top did not wait for a silent node, which could come back and act before it heard.

**Fix.** There is one way left to publish the quota file, and it waits until each member has read it or has left the view. A walk publishes before it sets its mark.
`grow` and `features enable` already did so for the superblock.

**Cost.** These commands wait for a silent node's recovery. If it cannot be recovered they fail, though the change holds on the others.

**A wrong guess.** The first versions of both tests passed without the fix. A node also reads the file at each change of the view, and each second if there is a trash, which hid the gap behind a long delay.

**Tests.** Those of `trash::settings`.
