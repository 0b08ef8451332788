# `RWF_APPEND` overwrote another node's appends, or left a hole

## How it showed

933 of 2,000 synced records were overwritten. After an appender's node had died, the next `RWF_APPEND` left zeros where its record had been.

## Cause

The kernel does not pass the flag on. It sends a plain write at its own size, which can be short of the end, or past it: growth is announced before it is durable.

## Fix

A write at a size that the kernel has had since the last write goes ahead only if the file ends there. Otherwise the node reads the flag from the caller's system call.

Left: AIO and io_uring, and callers that the node may not trace, show no flag.

## Test

The two tests of `exactness::appends` that append by flag.
