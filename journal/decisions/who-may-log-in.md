# Who may log in to the disk

A node is its own iSCSI initiator, so the disk is a TCP port, and its address is in `/proc/mounts`. On `ab92d23` an ordinary user
pointed `allmend inspect` at the disk of `allmend up` and read a file of root's, and then ended a node with `allmend fence`.

## Closing `allmend up`

- *CHAP, with a secret that `up` makes up.* It is the mechanism that a SAN has. But every `status`, `top`, `fsck` and `mount` would
  then need `--chap-file`, and scripts rely on their taking only a URL. Finding the file by the URL would need a registry in the
  user's home.
- *A Unix socket.* The URL would change, and other initiators could not use it.
- *A network namespace.* It needs privileges, and the tools would have to enter it.
- *Ask the kernel whose socket is calling* (chosen), as identd does. Root and the owner notice nothing.

`/proc/net/tcp` has the answer, but reading it took 17 ms with only 372 sockets, and a cluster of 256 nodes has 65,000.
`sock_diag` looks up one socket. It is a module that a kernel may lack, so the table stays as the fallback.

The trap is that the kernel reports a socket that has been closed as root's. A stranger could send a login and a write in one go and
hang up. So only an established socket that still has an inode counts.

A SAN cannot do any of this. There the answer is CHAP, and `mkfs` and `mount` warn when the target has not asked for it. Having been
given a secret proves nothing, since a target that needs none ignores it. Trying a second login without the secret would tell
too, but would put a failed login in the array's log at every mount. The login itself knows whether it was challenged.

## What is left

If the stand-in dies, another user can take its port. Mounted nodes send him nothing, but [a new mount can be fooled](../bugs/disk-does-not-prove-itself.md).
