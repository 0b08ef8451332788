# A populated mapping never returns at a damaged block

This is open. A tester (a model) found it, in 5 runs of 5: `mmap` with `MAP_POPULATE` of a file with one flipped bit had not returned after six minutes. The job can be killed.

## Cause

`filemap_fault` lets go of the process's mappings while it reads a page again, and then says "retry", whatever that read has given. A plain fault makes its second try with them locked, and so gets `SIGBUS`. `__mm_populate` begins anew each time. By reading, any page that cannot be filled does this, on a dead mount too.

## Why no answer ends it

The error is not looked at. A reply with bytes would show what nobody wrote, and a short one would cut the file's size. To kill the job would take knowing its call, since a program that handles `SIGBUS` or retries a `sendfile` sends the same fills.

**What is ours:** each try reads the disk and logs the damage, 600 times a second. No limit on that was built.

## Test

[populate_at_damage.py](../../tests/known-bugs/hangs/populate_at_damage.py), which is expected to fail.
