# The trash used up the quotas

**Found by** two testers (models). After 4,031 directories with quotas had gone into a trash, no quota could be set, and `quota show` listed none to remove.

**Cause.** A quota stays while its top is in the trash, so that it comes back with it.

**Fix.** If no number is vacant, the 64 oldest such tops forget their quotas, and the log says so. They stay in the trash. To expire them would be simpler to explain, but would destroy files on a volume that is empty.

**Cost.** Such a directory is restored without its quota. A removed tree that has records in a trash of its own keeps its number until those expire.

**Test.** `directories_in_the_trash_give_up_their_quotas_when_no_number_is_left`
