# An overlay's copy-up dropped `trusted.*` attributes

## How it showed

An image's layers lay on the volume, under an overlay. A container's root appended to a file, and the copy in the upper layer lacked `trusted.note`. No call failed.

## Cause

FUSE leaves it to the server to hide those names from callers without `CAP_SYS_ADMIN`. The overlay lists them with its mounter's credentials, but `/proc` shows the thread's own. Both are root's, so the node took the container's for the ones in force.

## Fix

The names are kept from root only if his thread is seen in a `listxattr` of its own. In doubt they are shown, which can lose nothing. The kernel guards the values.

## What was weighed

To show them to every root needs no look, but a container's `cp -a` would meet names that it cannot read. To show them to every copy-up would break an overlay in a user namespace: `ovl_copy_xattr` fails on a name whose value it is refused.

## Test

`a_copy_up_for_a_container_keeps_the_trusted_attributes_that_the_container_cannot_list`, in `tests/exactness/privileges.rs`.
