# An old loss failed calls that did not depend on it

Found by three testers (models). These became common once [a takeover counted its lost writes in the inode](fsync-confirmed-a-write-that-died-with-its-node.md).

| How it showed | Cause | Fix |
|---|---|---|
| After an upgrade, every close of a log said `EIO`, and 146 jobs failed. | A successor took any unreported loss for a refused write of that descriptor. Nobody syncs a log, so none was ever reported. | The descriptor's record has the number of losses from before its `open`. |
| The retry of a frame emptied the file, wrote it all, and got `EIO` from `fsync`. | The count outlived the bytes. | To empty a file settles its losses, except for descriptors that were open at the loss. |
| A loss that another machine had counted failed every close and unlock here, after the next takeover. | The first fix knew only of losses from before the `open`. | The record says that this mount has dropped no write since then. Only otherwise is the count consulted. |

## Tests

In `tests/rejoining/losses.rs`: `an_upgrade_fails_no_close_for_a_loss_from_before_its_open`, `a_takeover_fails_no_close_for_a_loss_on_another_machine` and `a_retry_that_empties_the_file_hears_nothing_of_its_lost_write`.
