# A mapped file stood still for 10 to 45 s while two nodes truncated it

## How it showed

On each of two nodes, two processes stored to a mapping, one truncated the file, one sought its end and one sent it by `sendfile`. In nearly every run of
20 s all five of one node stopped, and it logged that "the kernel has not taken its size". The simulator never showed it.

## Cause

A thread's next request is taken as proof that its last call has ended. But Linux 7.3 puts into a write-back the id of whichever thread sends it off, where
older kernels and the model put none. A truncate sends some off before it clears pages and after. So the node let the file's lock go while that thread was
still clearing pages, and held the kernel's size fixed. The next fill waited for a smaller size, and the thread for that fill's page.

The same mistake let a page be filled with bytes that the thread would then clear. That was not seen to happen.

## Fix

A write-back has no thread, whatever its header says (`Request::parse`).

## Test

`a_write_back_is_no_sign_of_the_thread_that_it_names`, in `crates/fuse/src/protocol/request.rs`.
