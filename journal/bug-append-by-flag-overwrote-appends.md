# `RWF_APPEND` overwrote another node's appends, or left a hole

Open for AIO, io_uring, and callers that the node may not trace.

## How it showed

933 of 2,000 synced records were overwritten. After an appender's node had died, the next `RWF_APPEND` left zeros where its record had been.

## Cause

The kernel does not pass the flag on. It sends a plain write at its own size, which can be short of the end, or past it: growth is announced before it is durable.

## Fix

A write at a size that the kernel has had since the last write goes ahead only if the file ends there. Otherwise the node reads the flag from the caller's system call.

## What was tried

AIO and io_uring keep the flag in memory that may have changed since, and a worker of io_uring is in no call. To refuse every write that cannot be told
would fail plain writes that are right, whenever two nodes fill one file.

## Test

The two tests of `exactness::appends` that append by flag. For the rest, `an_asynchronous_append_by_flag_goes_behind_another_nodes_append` there.
