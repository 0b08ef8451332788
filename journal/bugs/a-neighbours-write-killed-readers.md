# A neighbour's write killed the jobs that shared its log

## How it showed

Six jobs on one node shared a log. [In 90 takeovers, 17 were killed](../checks/testers-after-3a8d578a.md#finds), among them `cat`, `ls -l` and `echo >>`.

## Cause

A write gave up the file's lock before its commit, unless another node had the file open. Whoever looked in between had seen what a crash could undo. Any reply about the file counted as such a look, even that to an `open`.

## Fix

**With `--rejoin`, a write keeps the file locked until it is durable,** as it already did if the file was open elsewhere. Its caller waited for that commit anyway. Nobody can have seen such a write, so it puts no job at stake (`Withheld`, in `fs/src/durability.rs`).

[The first attempt](../decisions/receipts.md#a-wait-that-was-taken-out) had the look wait, and deadlocked. By reading, its fill waited before the node had noted it, so a drop of pages did not go around it. It also needed the lock to write the buffer back.
Now a look waits only for the file's lock, where it always could. The holder waits only for the disk.

| Option | Why not |
|---|---|
| Spare the job if the write proves to have been committed | If it was not, it is made again, perhaps behind another node's line. |
| Show the file as it was before the write | Each fill, seek and raise of the size would need two sizes. |
| Keep the lock for every write | Direct writes can come many at a time, and would each need a commit of their own. |

## Cost

A look at a file waits for the commit of a write that is under way there. Beside one appender on its own node, a whole `cat` took 71 ms and not 34, in one run of each on an overloaded machine.

## Every other change

A look still counted during a truncate, a change of attributes, an allocation and a direct write. Testers (models) added a rename, a link and a copy, which killed the reader in 3, 14 and 11 of 25 takeovers,
and [the filing of a note for the trash](../checks/a-tester-on-the-faster-system.md#finds). Each could have kept the lock too, but the next kind would have been forgotten.

**So it is the reader who waits** (`load_at_once`, in `fs/src/inode/load.rs`). With the file locked for reading, he has its buffer written back as a handoff would, and waits for its last commit. That needs only the disk, and no other lock, which is what the first attempt lacked.
Such a look then puts no job at stake. It holds unless `--confirm-within` is raised.

A wrong guess: that the wait would be enough. A lookup gives up on a file's attributes after 30 ms and answers with the name alone, and that still counted as a look at the file.

It costs a reader the rest of a neighbour's commit. A copy or a direct write that is being watched gets a commit for each look.

## What is left

A fill of a file that may be mapped for writing takes the exclusive lock, and does not wait. So any look at such a file still counts, as does a seek for a hole or a list of attributes that a change overtakes before its reply.

## Tests

`jobs_that_use_a_neighbours_log_go_on_though_a_line_was_under_way`, in `tests/rejoining/begun.rs`, and `a_job_that_looks_at_a_file_goes_on_though_a_neighbour_was_changing_it`, in `tools/sim/tests/waits.rs`.
