# A `stat` beside an extending truncate showed a size of long ago

## How it showed

In the simulator, in one of 3,000 seeds with `ALLMEND_SIM=stalls,hot,new`. Other nodes had cut a file from 9,216 bytes to 6,144. While a truncate on this node was extending it to 11,776, `fstat` said 9,216.

## Cause

During such a truncate, Linux 7.3 shows no more than its own size, which here had not been lowered. The node therefore raises that before it answers a `GETATTR`.
But it passed the new size over as old news, since the kernel had been up to date once under this lock. The truncate itself raises it only when the other nodes have been told.

## Fix

A size that the node has just read under the lock ends that state (`Size::falls_behind`).

## Test

`exactness::sizes::a_stat_beside_an_extending_truncate_shows_the_size_that_the_node_has_answered`.
