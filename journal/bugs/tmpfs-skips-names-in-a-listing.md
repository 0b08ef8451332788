# Torture's rehearsal trusted tmpfs to list every name

It is a fault of the kernel's tmpfs, on which torture rehearses. Allmend takes no part in that test.

## How it showed

`a_local_file_system_breaks_no_promise` failed in 2 of 3 runs of the whole suite, on Linux 6.18 with much stolen processor time. Alone it passed 24 of 24 there.
**Its output was lost, so the cause below is likely and not proven.**

## Wrong guesses

On Linux 7.3 it passed over 200 runs of as many, beside the suite. Some ran beside a loop of mounts and unmounts, some on crowded cores, and some at a low priority.

## Likely cause

Some kernels list tmpfs in the order of the dentries, but resume by offset (`offset_dir_lookup`). A rename over a name puts the dentry first and keeps the old offset.
If a listing stops before that entry, and it is removed, the listing resumes far down and skips names that nobody has touched. Torture does all this in its hot directories, and needs only a stall between two `getdents`.

To see it, make `a`, `x`, `keep` and `part`, rename `part` to `x`, and make `n`. List as far as `n`, remove `x`, and list the rest.
Linux 7.3 gives `keep` and `a`. Debian's 6.12.122 gives only `a`, in 3 tries of 3.
The unchanged rehearsal passed its two runs on that kernel, in a slow emulator. Linux 6.18 was not at hand.

## Fix

In torture's own tests a directory is listed by one `getdents`, under the directory's lock. Every listing is still judged, and runs on Allmend list in small pieces as before.
To leave listings out of the rehearsal would have left that part of the checker without a control.
