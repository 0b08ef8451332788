# A file's size stayed short after the node that extended it had died

## How it showed

In the simulator, a `splice` found the end too early.

## Cause

When a node goes, the others look at their open files, in case it died before announcing a growth. They skipped those whose lock had come back meanwhile.

## Fix

`catch_up_on_extensions` looks at every open file.

## Test

The simulator's campaigns with `--syscalls`. No test aims at it.
