# The kernel's timeout for requests ended a mount

**Found by** a tester (a model).

**How it showed.** With `fs.fuse.default_request_timeout` set, one long wait for a lock ended the mount. It exited with 0, so its unit did not mount again.

**Cause.** The handshake named no timeout, and the node took the end of its connection for an unmount.

**Fix.** Where such a setting exists the node asks for the longest timeout, 18 hours, and warns. `fs.fuse.max_request_timeout` still wins. A connection that ends under a mount then gives the status 1.

**Test.** `tests/commands/unmounting.rs`: `a_mount_that_a_timeout_of_requests_may_have_ended_exits_with_1`. The setting binds a whole machine, so no test has a kernel that uses it.
