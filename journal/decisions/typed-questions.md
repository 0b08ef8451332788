# One enum of channels, and one `ask`

**Problem.** A review (by a model) counted 64 bare channel numbers in 11 files, and four ways to ask. Nothing tied an asker's types to
the server's. A forgotten version test hung the asker, since a call on an unserved channel was kept for ever.

**Decision.** `Channel` is an enum, so a clash does not compile. `Question<Q, A>` binds a channel, both types and the first version.
`ask` always waits to tell a node that is going from one that talks nonsense. Protocols 8 to 10 are dropped, with their gates.

**Options.** None was measured.

- Refusing an unserved call at once would fail calls to a node that is in the view but still mounting. So it keeps them until it has started.
- An empty reply as the refusal would pass for the answer `()`. A new kind of frame would change the wire. The refusal is twenty bytes of `0xff`, which are no boolean, option or number.
- Taking only `&Q` would copy the names of each update and lookup. `SentAs<Q>` lists the three borrowing forms instead.

**Missing answers.** All callers of `ask` were read. Three took a refusal or nonsense for "no", and each now has a test that failed before.

| Where | What followed | Now |
|---|---|---|
| `held.rs` | A removed directory was freed under its job. | [It stays](../bugs/a-path-descriptor-loses-a-file-removed-elsewhere.md#a-silent-node). |
| `advisory/trust.rs` | A running program could be overwritten during a reload. | It counts as running until the trust ends. |
| `freed.rs` | "Nobody knows this file" was remembered, so `fstat` went on failing. | That is remembered only if all have said so. |

**Old programs.** Only afterwards did this code run beside real builds of 0.2.0 and `e0fb3075` (`tests/rejoining/rolling.rs`, `tests/recovery/upgrades.rs`), and nothing in the product failed.
Two tests of alerts did. They started 0.2.0 by a symbolic link, which that release resolves once, so their reloads had only run it again.

With protocols 8 to 10 went the optional last fields of three messages, and counted node ids with their layout of the hand-over tables. No release that can be reloaded has written that layout.
The oddities of the wire stay, such as flags packed above a mode, since 0.2.0 sends them so.

**Left.** Nothing uses a channel's class yet.
