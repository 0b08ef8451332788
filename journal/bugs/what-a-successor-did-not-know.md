# A successor or a waiting call missed what only memory had

Found by testers (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `--rejoin`, a wait for a lock that began in a stall of the disk ended neither for its timer nor for `SIGKILL`. | Its only `INTERRUPT` came before the wait was listed. | The call remembers the signal. | `a_signal_ends_a_wait_for_a_lock_though_it_came_before_the_call_was_admitted` |
| After an upgrade, a socket or FIFO with two names said `ECONNREFUSED` or `ENXIO` under the first. | A record keeps one name, so the other got a new inode. | Every name of a restored FIFO or socket leads to that inode. | `a_socket_and_a_fifo_can_be_reached_by_all_their_names_after_an_upgrade` |
| A directory's `rename` said `ESTALE` for good, if one kill had cut its last rename short and another followed at once. | Only the first successor knew that the dentry was not where the record said. | That stays in the tables until the dentry has been followed. | `a_directory_can_be_renamed_after_two_kills_in_one_rename` |
