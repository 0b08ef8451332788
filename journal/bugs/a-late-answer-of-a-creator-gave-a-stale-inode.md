# A creator's late answer could give readers a stale inode

Fixed. It has been shown in a model and on the keeper's state machine, and never on real nodes.

**Found by** a developer (a model), while writing down why [offered values](../decisions/cold-lookups.md) are safe. `tools/models/check-values` then gave the counterexample. No model had covered values.

## How it showed

1. A keeper recalls the creator of a file for its first reader. The answer, with the inode, is held up on its way.
2. The creator's lease becomes void. Its watermark lowers it to a reader, and a writer passes it and changes the file.
3. The creator is trusted again. The writer gives the lock up, which leaves the creator alone in the table, so the keeper drops that row.
4. Another reader comes. The keeper lists the creator as exclusive anew, and the old answer arrives. It is of the same epoch, and its sender is listed as exclusive, so its inode goes to every reader.

One connection must stand still from before the lease ends until after the node is back, and the partition must keep its keepers. No campaign had met that.

## Cause

The argument for values was that no writer can come between while the table shows the sender as exclusive holder. It overlooked that a creator can be listed so twice.

## Fix

A creator stays in the table until its own release comes (`keeper/arbiter.rs`). That is behind the old answer on the same connection. At first only one that a writer had passed stayed, until [the same step was found to lose data](a-dead-readers-row-hid-a-files-creator.md).

## Tests

`a_late_answer_of_a_creator_that_a_writer_has_passed_gives_no_value`, and `check-values` without that rule. Both fail without the fix.
