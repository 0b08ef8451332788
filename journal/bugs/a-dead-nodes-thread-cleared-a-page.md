# A dead node's thread cleared a page that its successor had filled

Found by a review. A test then showed it at the first try: a mapping had `lo` and four zeros where the file had `locals`.

## Cause

A thread that has been given a smaller size clears the tail of the last page, and sleeps while a fill has that page locked. The node knows of such a *truncator*, and fills no page with bytes that it would clear.
But the thread outlives a kill. The successor knew nothing of it, and answered the fill from a file that had grown again.

## Fix

The inode's record in the tables has the last such thread and its size, and a successor takes it on as a truncator. That also covers a job's own `ftruncate`.

The first attempt lost it again. Between a held fill's wait and its being carried out the inode seemed to have no page, and the thread passed for gone.

## Cost

In this race the page fault ends in `SIGBUS` after 30 s, unless the thread gets the page between two of its tries.

## Test

`a_thread_that_was_lowering_a_size_at_the_kill_clears_none_of_the_successors_pages`, in `tests/rejoining/transfers.rs`.
