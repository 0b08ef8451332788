# How fsck repairs

**The problem.** Twenty-six kinds of damage, in any combination, must be mended by a program that can be killed at any
moment, and that must not share the mount's code for changing trees.

**Not chosen: a fix for each finding.** Fixes interfere (dropping a name changes a size, a link count and what is
reachable), and each needs tree insertion and removal of its own. **Chosen: three rebuilds, repeated.** A flawed file is
rebuilt from the items that the check accepts, with a tree packed bottom-up. Files without names get one. Ledgers and
bitmaps are made anew from the files. Then the volume is walked again, until a walk finds nothing. The last walk is an
ordinary check, so "mended" means what "clean" means. The price is two to six walks where a check takes one.

**Interruption.** New trees go to free blocks, the bitmaps are made to cover old and new, and then the inode is
overwritten. That one write can tear, and would lose the file. Using a slot's journal would make the repair rely on a
healthy slot, which is among the things that it mends. So each batch goes first to a scratch area, and the next repair
restores any home whose checksum is wrong.

**A wrong guess.** That seemed enough, and a test that kills repairs at random lost a file on its twelfth seed. The killed
repair's last writes were readable and not durable; the next saw sound inodes and cleared the scratch area; then the disk
restarted. `fsck` now flushes once it has fenced everyone, before it reads.

**A damaged journal** is thrown away whole. Replaying its sound part looks kinder, but the lost part may hold the records
that gave those blocks to other nodes, whose later changes would then be undone.

**A journal with an unreadable end** is the exception. A commit that meets a bad sector stops its node, so the likeliest
thing to lie there is a commit that nobody was promised, and to throw away the rest would lose much for nothing. The danger above
remains, for one commit's releases, so the salvage compares versions with the homes. A replay cannot do that, since a live node may
be writing the home; under `fsck` nobody is.

**A home that cannot be written** leaves the journal open and ends the repair. Closing it would lose the only good copy of that
block, and the repair would next have to write the same block itself.

**Not done.** The leaves under a bad inode or branch are not searched for, since a freed tree node is not overwritten and
an old one cannot be told from a live one. The files of such a directory go to `lost+found` without their names.
