# Half a login stopped every fence on LIO

**Made rare, and still open with CHAP.** Found by a reviewer (a model) in LIO's source, and then shown in guests of Linux 6.1 and 6.12.

**How it showed.** A node was stopped after the first request of a read session's login. Nobody could log in, so it could not be fenced. On 6.12 that lasted 15 s. On 6.1 it had not ended after 120 s.

**Cause.** `iscsit_access_np` admits one login at a time to a portal group, from its first request to its last. A node that reads much logs in again and again.

**Fix.** LIO gets no read sessions (`iscsi/src/bulk/readers.rs`). A node now logs in there only as it mounts, reconnects, fences or strikes a flag.

Without a secret, a login is now one request, on every disk (`iscsi/src/negotiation.rs`). It leaves out the stage of security, as RFC 7143 allows.

**Cost.** A node reads from LIO through one connection. That was not measured. A login that its sender has given up can still be carried out, and end a later session of that path, which then logs in again.

## What is left

- **With CHAP, which the manual asks for.** The answer to a challenge cannot be sent before that has come, so there is always a second request. A machine can lose power between the two, and nobody but LIO can then end its connection. Linux 6.12 does after 15 s.
- A node that stops between connecting and its first request. By its source LIO waits 15 s for that, on 6.1 too.

| Also thought of | Why not |
|---|---|
| Fence without a login, once a stranger's goes unanswered too | A login that waits for a held write keeps strangers out in just the same way. |
| Prove the fence by a reset, on a session that stands | A reset passes over the writes of a connection that is closing, as those of a node that reconnects are. It can also [hang 6.1](a-reset-hung-lio.md). |
| Send the four requests in two bursts | It shortens the gap to one round trip, and does not close it. Other targets may refuse a request that comes before their answer. Not built. |
| Have the watchdog close the socket | It helps only a stopped process, and not a machine that is frozen, cut off or without power. |

**Tests.** The stand-in's `logs_in_like_lio` is in all of the simulator's and `torture`'s seeds with LIO.

- `lio_gets_no_reader_since_half_a_login_would_stop_every_fence_there`, in `tools/disk/tests/readers.rs`.
- `a_node_that_stops_in_a_login_without_a_secret_keeps_nobody_else_out`, in `crates/cluster/tests/simulated/weak_swaps.rs`.
- `on_lio_a_node_that_stops_in_a_login_with_a_secret_keeps_nobody_else_out`, in `tools/disk/tests/quirks.rs`, is expected to fail.
