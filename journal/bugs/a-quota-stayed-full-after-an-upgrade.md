# A quota stayed full for a minute after an upgrade

**Found by** a tester (a model). A tree was emptied, its remover was upgraded, and another node got `EDQUOT` for 63 s.

**Cause.** A successor presumes that some node has just died, and that each orphan in its ledger was open there. A full quota never took such a file.

**Fix.** While the death is only presumed, a full quota has the lock table asked, and takes the file unless a dead node has a pin on it. To drop the presumption would free the files of a node that was fenced just before the upgrade.

The first try did not help: a quota knew only of the orphans that this very process had listed. Its test passed all the same, since it upgraded another node than the remover.

With room in the quota, `quota show` and `df` still counted such files for that minute. So a node that knows of no death now tells its successor who the members were. If all are still there, none is presumed.
Otherwise the files are really kept, and so are counted, as after a fence. That is so when several nodes are reloaded at once, and in an upgrade from 0.2.0.

**Tests.** `deleting_makes_room_though_the_remover_has_just_been_upgraded` and the one after it.
