# Asynchronous direct writes made a node hold gigabytes

## How it showed

One thread submitted 3 GiB of direct writes whose vectors all named one buffer of 1 MiB. The node's memory grew by gigabytes, which no limit on the job counts.

## Cause

With `FUSE_ASYNC_DIO` the kernel sends up to `max_background` requests of a transfer at once, and the node copies each as it arrives.

## Fix

The node no longer agrees to `FUSE_ASYNC_DIO`, so a thread has one request of 1 MiB under way. A lower `max_background` would hold back read-aheads, with their pages locked, and so deadlock a recall.
To stop reading requests would hold back the ones that free the memory.

## Test

`one_asynchronous_write_of_a_gibibyte_takes_little_of_a_nodes_memory`: the node grows by 9 MiB.

## Cost

`io_submit` returns only when its transfers are done, so Linux AIO has a queue depth of one for each thread. The pieces of a large `O_DIRECT` transfer go one after another.
A job that needs more in flight must use threads, or io_uring, which does.
