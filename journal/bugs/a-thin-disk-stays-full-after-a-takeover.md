# A thin disk stays full for a minute after a takeover

Found by a tester (a model), 3 times of 3. Closed files were deleted soon after some node's fence, and the deleting node was then killed or reloaded. The full thin disk got their storage back after 63 s, and in the control after 5 s.

## Cause

By reading: `fs/src/space/adopt.rs` counts every inherited orphan as one that was open, and a full disk is never given those.

## What is left

It is open, and no fix was tried. A successor would have to learn which orphans were closed. To free them all could take a file from a job that has it open. It has no test yet.
