# Two short cuts in a hot directory skipped checks

**Found by** a review.

**How it showed.** SELinux was not asked for the right to unlink a rename's target. An overlay that a user had mounted with `CAP_SYS_ADMIN` copied a directory up with old times.

**Cause.** The node hid the target from the kernel. It also took a request in an ordinary user's name for a mere check of rights.

**Fix.** With SELinux or Smack the target is looked up, which costs a round trip. Once an overlay is met, each user's stack is read as root's is.

**Test.** The last two in `tests/coherence/publishing.rs`. Neither has a real SELinux.
