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

## What is left

A look still counts during a truncate, a change of attributes, an allocation, and a write that has `O_DIRECT` or comes along with others.

## Test

`jobs_that_use_a_neighbours_log_go_on_though_a_line_was_under_way`, in `tests/rejoining/begun.rs`.
