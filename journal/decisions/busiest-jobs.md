# Naming the job that hammers the volume

A farm runs all jobs as one user, so the table of users in `allmend top` named nobody.

A request names only a thread. Its process takes a read of `/proc`, and a common call must not pay for that.

| Option | Outcome |
|---|---|
| Always count by thread, and look the threads up when `top` asks | Not built. Every request pays, and a script's short commands are gone by then. |
| Count by process group, as `--rejoin` does | Not built. An agent that gives its jobs no groups would show as one job. |
| Count only for 30 s after `top` has asked, and look a thread up at its first request | **Chosen.** An unwatched node pays one branch. The caller is still waiting, so it is always there. |

A process that has ended counts for its parent. Without that, a shell loop of `dd` is hundreds of rows with a few calls each, and the script is in none.
A command line lies in its process's memory, and to read it can wait for a page of this very mount. So another thread reads it, and after 200 ms the row has the program's name instead.
Reads that the responders answer never reach the event loop. They are tallied by thread and inode while jobs are watched.

The cost while `top` runs was not measured.
