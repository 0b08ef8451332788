# One enum of channels, and one `ask`

**Problem.** A review (by a model) counted 64 bare channel numbers in 11 files, and four ways to ask. Nothing tied an asker's types to
the server's. A forgotten version test hung the asker, since a call on an unserved channel was kept for ever.

**Decision.** `Channel` is an enum, so a clash does not compile. `Question<Q, A>` binds a channel, both types and the first version.
`ask` always waits to tell a node that is going from one that talks nonsense. Protocols 8 to 10 are dropped, with their gates.

**Options.** None was measured.

- Refusing an unserved call at once would fail calls to a node that is in the view but still mounting. So it keeps them until it has started.
- An empty reply as the refusal would pass for the answer `()`. A new kind of frame would change the wire. The refusal is twenty bytes of `0xff`, which are no boolean, option or number.
- Taking only `&Q` would copy the names of each update and lookup. `SentAs<Q>` lists the three borrowing forms instead.

**Left.** `held.rs` and `advisory/trust.rs` still take a missing answer for "no". Nothing uses a channel's class yet.
