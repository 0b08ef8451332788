# Removals and renames of directories said ESTALE or EBUSY

## How it showed

- With no race: a rename of a directory that an exchange had just put there, and the `rmdir` of an idle directory whose predecessor was still in use.
- `EBUSY` in races, at times on a first try. The simulator excused it.
- `ESTALE` from a rename that had waited out a disk stop of 60 s, and from one whose thread had an earlier read-ahead answered between its two tries.

## Cause

The kernel starts a call again only once. The node used that try up to end timeouts, or because it counted every directory that had ever had the name as one that the
kernel might mean. It forgot that a thread was on its second try after 60 s, or at any answer that bore the thread's id. And it gave the second try an inode of its own
only under the first try's parent, though the second walk can lead to another.

## Fix

A call is sent back only if [the directory that its own thread found](a-living-directory-said-enoent.md) is not the one that would go. The second try gets an inode of
its own under that last name in any parent, unless the first try has used that name for something else, or the caller may not remove what is there. That ends with
the call's answer, or when a lookup shows that the call has ended without a request, and never by the clock. The node no longer says `EBUSY`, and the simulator and
torture no longer accept it.

## Test

`tests/coherence/removing.rs`, and the two tests in `crates/fuse/src/calls/retries.rs`.
