# A fenced node's counters showed under its fencer's address

## How it showed
Every run of `allmend torture` with a pause was abandoned: "the disk's counters show no session from a node's address".

## Cause
A fencer logs in under its victim's name, to end that session. `allmend disk stats` gave the address of the last login, so the victim's writes seemed to be the fencer's.

## Fix
The stand-in disk keeps a port's address when a login comes from another machine.

## Test
`the_promises_hold_through_a_kill_a_pause_a_partition_and_a_disk_crash`, unchanged.
