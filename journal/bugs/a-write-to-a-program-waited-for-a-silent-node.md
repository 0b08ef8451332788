# A write to a program was not durable for as long as another node was silent

## How it showed

Found by an independent tester, in reading. A node wrote to an executable file that a silent node had open, and then opened it for writing again, truncated it or tried to start it. Killed a second later, it lost the write.

## Cause

Those calls ask other nodes whether they run the file or write it, and hold its lock meanwhile. The task that writes old buffers back needs that lock.

## Fix

`expect_not_running` writes the buffer back before it asks. A start asks under a shared lock, and writes the buffer back before it takes that. If another write has come between those two steps, it says `ETXTBSY` without asking.

## Test

`a_write_to_a_program_becomes_durable_while_its_node_asks_a_silent_one_about_it`, in `fs/tests/fs/silent_nodes.rs`.

## Cost

To open an executable file for writing, or to start it, waits for the disk if this node has buffered writes to it.
