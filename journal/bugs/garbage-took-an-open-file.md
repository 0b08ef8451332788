# Garbage took a job's open file along

**Found by** a tester (a model). A node with `--rejoin` was cut off for 1.5 s while its job read a scene. Another node saved the scene anew, and kept replacing a cache in the same quota, of which 8% was live. The job got `ESTALE`.

**Cause.** After a fence every deleted file is kept for the successor, so the caches filled the quota. It then took all that had not been seen open, though the lock table knew that the dead node had the scene. A full thin disk did the same.

**Fix.** Every shortage first takes the files of which the lock table knows no dead holder. A pinned one goes only if the last death is 5 s old and the shortage insists:

| Shortage | It insists if |
|---|---|
| A quota | it has asked for 0.5 s on end, and this node has had no other deleted file to give it meanwhile |
| A thin disk | it has been full at each look for 6 s |
| The volume | two rounds find it short after the others have been freed, and [the trash is empty](an-open-file-went-before-the-trash.md) |

**Cost.** A cached lock counts as a pin. So a call that needs the room of a file which the dead node had only read waits for up to 5 s after the death. It waits for up to a minute if other files in its quota keep being deleted. A full thin disk gets such a file 6 to 10 s later.

**What is left.** A node does not know what the others have freed. If their garbage fills a quota at least every 1.5 s, its own pinned files go after those 5 s.

**Test.** `a_shortage_takes_no_file_that_a_dead_node_had_open_while_other_deleted_files_are_enough`.
