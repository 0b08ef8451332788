# A racing rename of a directory said `ESTALE`

**Fixed in two ways, and open in [a third](#what-is-left).** The two came with [pledges](../decisions/renames-go-by-pledges.md), and no release had them. Such a rename has changed nothing.

A second try that has lost its old name goes on without the turn. If it then needs the turn after all and cannot have it, it may say `ENOENT` only if that name was empty during its call. Otherwise it has to say `ESTALE`.

## The name came back between two lookups

**Found by** a tester (a model), in 3 of about 10,000 renames with which twelve jobs on three nodes moved three directories to and fro. With every request logged, 2 of 10,047 failed, and alike.

**Cause.** The loser's kernel still had a dentry for the old name. Its lookup found nothing, so it dropped the dentry and asked again (`lookup_dcache`, `fuse_dentry_revalidate`), and by then another node had moved the directory back.
The node had taken the first answer for the end of the call, and had forgotten the excuse. It could not tell the second lookup from the first request of the thread's next call, which must not be excused.

**Fix.** While a directory's gate is closed, every call checks it before it looks up a name there, and a loser has that gate closed. So a second lookup of his old name with no check before it is the same call's (`dentries/losers.rs`). It costs nothing.

**Test.** `nor_if_it_comes_back_just_after_the_kernel_has_heard_that_its_dentry_is_wrong`. Without the fix that rename waits for the turn. With it, none of the script's next 24,023 renames said `ESTALE`.

## A file was taken for the source

**Found by** the simulator: seed 88003464 of `--syscalls`, at 6eaf6715.

**Cause.** A rename that is [sent back at its target's lookup](a-renames-source-was-taken-for-its-target.md) has only a guess at its source. Here that was a file which had just lost the same name in another directory.
Since that name was empty, the second try passed for a loser's and left the queue. But its true source was a directory, and was there.

**Fix.** A guess excuses nobody from the turn if a directory of that name is among the candidates (`dentries/refusals.rs`). Such a call now waits for the turn.

**Test.** None. The seed passes at 6eaf6715 with this fix, and takes another course on later code. On Linux it would take a trusted name that is lost within a second of the call.

## What is left

The turn stays reserved for a second try only while its thread is heard from each second, since a try that fails in the kernel ends without a request. In seed 88002225 at 23b594c7, the only failure among 8,000 from 88000000,
an exchange sent no request for 1.8 s after it had got the turn. When it came to its `RENAME` another node had the turn, and was waiting for this kernel. What it had waited for was not traced.
To keep the turn longer would make every failed second try hold up the cluster's renames for that long.

A guessed file can also still hide a source that is a trusted directory of the same name. That is from reading.
