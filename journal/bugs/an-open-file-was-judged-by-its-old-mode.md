# An open file was judged by its old mode, in a stall

## How it showed

Found by the simulator, in seeds 61279987 and 61281373 of `e2fdc14`. Another node had widened a file's mode, and `open` and `access` still said `EACCES`. `access` could wrongly allow in the same way.

## Cause

The node gives the kernel a new mode by a `stat` of its own. If the file is open and the kernel's size is wrong too, that `stat` needs the file's lock, which a stalled disk or a silent node can withhold.
`store_rights` gave up after a second. The reply to the caller's `GETATTR` would have moved the size, so it was discarded, and the kernel judged by the mode that it had.

## Fix

A `GETATTR` now waits until the node's `stat` has been answered, and then tries again (`insist_on_rights` in `fuse/src/cache/rights.rs`). Writes and ACLs are not held back during that wait, since the `stat` may be waiting for one of them.
A `LOOKUP` still gives up, because its caller may have the directory locked. Its reply has no timeout, so the check that follows asks again.

It ends after ten tries, each of which must have been held up anew. A `stat` whose thread [gets no processor](a-thread-that-runs-late-undoes-news.md) is another bug.

## Test

`exactness::rights::an_open_file_is_judged_by_its_new_mode_though_its_lock_is_slow_to_come`. A failpoint stands for the wait for the lock. Both seeds fail on `e2fdc14`, and pass there with the fix.

## Cost

After another node has changed both the mode or owner and the size of a file that is open here, `stat` and every check of it wait for the file's lock, as a `read` does.
