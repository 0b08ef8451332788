# An upgrade came before its supervisor listened

## How it showed

On a starved machine, a test upgraded a mount that had just been made, and was told "a running mount is there already".

## Cause

The first node sent its mount to the supervisor, and served at once. The supervisor can listen for upgrades only from then on, since its socket is named after the connection.

## Fix

The node waits for the supervisor's answer.

## Test

`a_mount_can_be_upgraded_as_soon_as_it_is_there_however_slow_its_supervisor_is`, in `tests/rejoining/upgrades.rs`.
