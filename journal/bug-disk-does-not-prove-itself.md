# A user can take a dead stand-in disk's port

**Open.**

## How it showed

`SECURITY.md` listed it as something that the administrator must prevent. The test restarts the disk without its secret, and a node that has one goes on writing to it. A real impostor would also have to know the disk's identity and imitate its answers.

## Cause

CHAP is one-way here, and a login that asks for no secret is accepted even if the first one did ask.

## What was tried

Nothing yet. Refusing such a login is not enough, since an impostor can accept any response. It takes mutual CHAP, with a second secret.

## Test

`a_node_with_a_secret_sends_nothing_to_a_disk_that_does_not_know_it`, in `crates/cli/tests/open_bugs.rs`, is expected to fail.
