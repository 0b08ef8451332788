# Room for the format and the protocol to grow

On `ab92d23` the superblock had no feature flags, the inode's fields were full, and peers had to have the same version. Every later
feature would have meant unmounting the farm.

**The inode** has 128 spare bytes. More would have cost inline files: a root must hold three chunks of 1,200 bytes, which leaves 260 at most,
and the rest is wanted for a small file's ACL.

**Flags** come in ext4's three sets. Unlike ext4, a release that does not know a read-only flag cannot mount at all, though `status`, `top` and
`inspect` work. Even a node whose programs only read must write: it adopts dead nodes' ledgers and sweeps their orphans. `fsck` refuses
too, since an unknown feature may own blocks that it would take for leaks.

**Versions of the protocol.** Negotiating in the handshake is not enough. A node with no version in common would enter the view, fail to reach
anyone, and look like one side of a split network; in a cluster of two, the old node might be the one fenced. So each node's range is in its
control sector, and a newcomer reads them all. It looks after it has claimed its slot, so that of two that join at once one sees the other. My
first version looked only then, and a node that was too new would have turned away good ones during the moment in which it held a slot. It
now looks before as well.

Only version 4 exists, so no message differs yet: what is tested is the agreement and the refusal. The test in the suite gives one program
other ranges by a hidden flag. It was also run once with two builds, of 4-4 and 4-5: four nodes were replaced in turn while each wrote and
renamed files in one directory and appended to one log. All 2,615 files and lines were right, and `fsck` was clean.
