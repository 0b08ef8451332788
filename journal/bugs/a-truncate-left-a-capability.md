# A truncate left a capability that another node had set

**Fixed.**

## How it showed

Found by an independent tester, in plain use. A job allocated space for a file, root on another node gave that file a capability, and the job truncated it. The capability stayed.

## Cause

Writes and allocations dropped capabilities, but a truncate left that to the kernel. After the allocation the kernel believed that there were none (`S_NOSEC`), and it does not hear of another node's `setxattr`.

## Fix

`Fs::setattr_for` drops them before it resizes.

## Test

`a_truncate_drops_capabilities_that_another_node_has_set`, in `cli/tests/exactness/rights.rs`.
