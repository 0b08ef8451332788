# Messages between nodes

**Problem.** Locks want every message once and in order, across broken connections, at the least cost for each.

**Two nodes may call each other at once.** The usual answer is a tie-break that refuses one call, which goes wrong when the
winner is a connection that is already dead. Here nothing is refused: items are numbered, every connection starts from the
first that is unacknowledged, and the receiver drops repeats. Which connection is written to is then only a matter of speed.

**Cost.** One write carries all that gathered for a peer in a turn of the event loop, behind 30 bytes that hold the
acknowledgement and the view's number. No message has a timer. With 64 processes calling random peers, four calls in flight
each, on a shared machine of 32 cores: 546,000 calls a second, at 27 µs of CPU for a call and its answer, both ends together.
Random peers leave almost nothing to batch, so that is close to two writes, two reads and their wake-ups. Nothing else was tried.

**A message that is ahead of the receiver's view waits in an inbox,** and the connection is still read. Blocking the reader
would be simpler, but a node that had lost the disk would then stop acknowledging, and look dead rather than in trouble.

Acknowledging everything at the next tick later proved to be a fifth of all writes. Now only calls and probes are, and a
sender follows any other item with a probe after 300 ms. See [wake-ups](wake-ups.md). Later still the kernel came to be asked
first whether the item had arrived: see [idle-cost](idle-cost.md).
