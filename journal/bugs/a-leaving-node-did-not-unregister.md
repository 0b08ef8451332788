# A leaving node never finished unregistering

**Open.** One of about 10,000 seeds of the simulator with `--trash --quotas --scrubs` failed with "40s were not enough until every node has left". It was seed 5380, on a build from the hour after the trash was added.
The same seed need not do that on a later build.

The node had left its locks. The disk had four portals, and swapped their groups. A reset cut a change of registration short, the node took spare paths into use, and each said
"another target port answers there now". From then on the registrar logged nothing, and the node connected and hung up about ten times a second.

No data is at stake, since the node has synced. The cause has not been traced. `Registrar::next_step` unregisters only when no path is in doubt, so look first for a path that can be neither admitted nor drained.
