# A job's open file was freed while the trash stayed

**Found by** a tester (a model). A volume was 99% full, nearly all of it trash. One kill or pause of a node with `--rejoin` cost its job a synced file that was open and had no name. No call had got `ENOSPC`.

**Cause.** A round of calling in space gave up every file that was kept for a successor, as soon as any earlier round had found too little. The trash gives way only after the rounds have refused a call.

**Fix.** A round gives up only the files of which the lock table knows no dead holder. The others go as a last resort: when the trash is empty, calls still starve, and the last death is 5 s old.
A task finds that out, since a round must wait for no bin's lock. No call is refused while it does.

**Cost.** A cached lock counts as a holder. So for a minute after a death the trash could give way to files that were closed, [which now only small ones can make it do](the-trash-went-for-spared-files.md). On a full volume with any deleted file pending, `ENOSPC` can come 5 s later after a death.

**Tests.** `a_writer_takes_the_trash_before_a_file_that_a_successor_may_open_again` and `but_not_before_a_prompt_successor_has_come`.
