# A user who listened at another address stopped root's mount

Found by a tester (a model), in the fix that [refuses a local user's port](disk-does-not-prove-itself.md).

## How it showed

Root served the disk at 127.0.0.1:3260. A user listened at 127.0.0.2:3260, and the mount was refused.

## Cause and fix

Only the ports were compared. Now the address must be the same too, or a wildcard.

## Test

`a_listener_at_another_address_is_no_stranger`, in `crates/cli/src/listeners.rs`.
