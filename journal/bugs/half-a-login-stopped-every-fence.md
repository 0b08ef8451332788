# Half a login stopped every fence on LIO

**Made rare, and still open.** Found by a reviewer (a model) in LIO's source, and then shown in guests of Linux 6.1 and 6.12.

**How it showed.** A node was stopped after the first request of a read session's login. Nobody could log in, so it could not be fenced. On 6.12 that lasted 15 s. On 6.1 it had not ended after 120 s.

**Cause.** `iscsit_access_np` admits one login at a time to a portal group, from its first request to its last. A node that reads much logs in again and again.

**Fix.** LIO gets no read sessions (`iscsi/src/bulk/readers.rs`). A node now logs in there only as it mounts, reconnects, fences or strikes a flag.

**Cost.** A node reads from LIO through one connection. That was not measured.

**What is left.** A node can still stop in one of those logins. A login of one request would end that, but CHAP takes three, and the manual asks for CHAP on LIO. It was not built. The stand-in lacks the habit, so the rest has no test.

**Test.** `lio_gets_no_reader_since_half_a_login_would_stop_every_fence_there`, in `tools/disk/tests/readers.rs`.
