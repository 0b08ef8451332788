# A successor kept an address that its machine had lost

Found by a tester (a model). A successor waited for the network, which came back with another address. Calls hung until that successor was killed.

## Cause

It called the members from the address of its first session with the disk. Each call failed at once, which it took for the cut.

## Fix

A call that cannot have its source address ends the wait with an error. The successor then starts over with a new session, as it does if it cannot listen. An upgrade to an address that the machine lacks now fails at once, and not after a minute.

## Test

`a_successor_that_waits_for_the_network_follows_its_machine_to_another_address`.

## Cost

None.
