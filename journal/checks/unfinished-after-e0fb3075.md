# Work that is begun on the list of wrong answers

[The list](the-list-of-wrong-answers.md) is not closed. No tester has checked the changes since `e0fb3075` under faults.

## In the history, and not in the tree

These have not passed `scripts/test`. To go on with one, run `git cherry-pick BASE..TIP`.

`05fba1d2..c29a0da1`

- Refuse an unfit disk, or a volume without features, at a mount
- Read the operator's files as they were meant
- Take witnesses through a descriptor that uses the page cache
- Wake a timed wait on a futex that has been suspended
- Trust the machine's counts of pins only for block devices
- Judge torture's cached reads word by word
- Check the promises with and without writable mappings
- Keep the planted bugs out of a release, and add a quick profile
- Record the choice on writable mappings, and three fixes of them
- Run commands and tests on Debian's kernels, in emulated guests
- Probe the kernel's habits, and guard every transfer of a ring
- Keep a scattered write whole, or fail it
- Share the boot of a guest with the tests against LIO and under systemd
- Add the step guests to the tests, and Debian's newest kernel to the soak
- Describe the probes, the guests, and what rings and scattered writes get
- Know a ring's poll after waking without POLLRDHUP
- Keep the probe from depending on the watchdog
- Hold the probe's write-back only once its child asks for that
- List the lost copies and the slow msync for the guests, and record a hang on 6.12

`05fba1d2..92c58cc0`

- Refuse an unfit disk, or a volume without features, at a mount
- Read the operator's files as they were meant
- Refuse a node without privileges, and callers that it cannot see
- Refuse an overlay's upper layer
- Refuse FALLOC_FL_ZERO_RANGE

`05fba1d2..bc622853`

- Refuse an unfit disk, or a volume without features, at a mount
- Read the operator's files as they were meant
- Let read-only descriptors use the page cache (unfinished)

`05fba1d2..7ec4263f`

- Refuse an unfit disk, or a volume without features, at a mount
- Read the operator's files as they were meant
- Take witnesses through a descriptor that uses the page cache
- Wake a timed wait on a futex that has been suspended
- Trust the machine's counts of pins only for block devices
- Judge torture's cached reads word by word
- Check the promises with and without writable mappings
- Keep the planted bugs out of a release, and add a quick profile
- Record the choice on writable mappings, and three fixes of them
- Document that writable mappings are refused by default
- Test that the default mount allows no dirty page

`05fba1d2..c29a0da1`

- Refuse an unfit disk, or a volume without features, at a mount
- Read the operator's files as they were meant
- Take witnesses through a descriptor that uses the page cache
- Wake a timed wait on a futex that has been suspended
- Trust the machine's counts of pins only for block devices
- Judge torture's cached reads word by word
- Check the promises with and without writable mappings
- Keep the planted bugs out of a release, and add a quick profile
- Record the choice on writable mappings, and three fixes of them
- Run commands and tests on Debian's kernels, in emulated guests
- Probe the kernel's habits, and guard every transfer of a ring
- Keep a scattered write whole, or fail it
- Share the boot of a guest with the tests against LIO and under systemd
- Add the step guests to the tests, and Debian's newest kernel to the soak
- Describe the probes, the guests, and what rings and scattered writes get
- Know a ring's poll after waking without POLLRDHUP
- Keep the probe from depending on the watchdog
- Hold the probe's write-back only once its child asks for that
- List the lost copies and the slow msync for the guests, and record a hang on 6.12

`05fba1d2..68f357a2`

- Refuse an unfit disk, or a volume without features, at a mount
- Read the operator's files as they were meant
- Give a successor the advisory locks that nobody has missed
- Kill a job that has lost something, and guess no more at launchers
- Refuse a lock that may have been counted from a hidden end
- End five false failures and answers at a takeover
- Say which locks come back, and that a loser is killed
- Kill no starter that has several threads, and make the tests' locks really lost

`05fba1d2..bfbe4312`

- Refuse an unfit disk, or a volume without features, at a mount
- Read the operator's files as they were meant
- Give LIO's cached stores the secret that the script sets
- Refuse to order two nodes' removals by their clocks
- Give each copy of the table of bad sectors its own block

`05fba1d2..161dce14`

- Refuse an unfit disk, or a volume without features, at a mount
- Read the operator's files as they were meant
- Take witnesses through a descriptor that uses the page cache
- Wake a timed wait on a futex that has been suspended
- Trust the machine's counts of pins only for block devices
- Judge torture's cached reads word by word
- Check the promises with and without writable mappings
- Keep the planted bugs out of a release, and add a quick profile
- Fetch each block once, in a task that outlives its callers
- Cap the stand-in disk's commands, and report finished frames
- Count the reads of callers that share or abandon a fetch
- Try each half of the rule for fetches by itself
- Revert "Try each half of the rule for fetches by itself"
- Move the computing of sums below the cache of file data
- Move all file data through one BlockStore
- Document fetches, the capped disk and useful work, with what each half gains
- List the end of repeated reads among the changes

`05fba1d2..827a3590`

- Refuse an unfit disk, or a volume without features, at a mount
- Read the operator's files as they were meant
- Take witnesses through a descriptor that uses the page cache
- Wake a timed wait on a futex that has been suspended
- Trust the machine's counts of pins only for block devices
- Judge torture's cached reads word by word
- Check the promises with and without writable mappings
- Keep the planted bugs out of a release, and add a quick profile
- Record the choice on writable mappings, and three fixes of them
- Run commands and tests on Debian's kernels, in emulated guests
- Probe the kernel's habits, and guard every transfer of a ring
- Keep a scattered write whole, or fail it
- Share the boot of a guest with the tests against LIO and under systemd
- Add the step guests to the tests, and Debian's newest kernel to the soak
- Describe the probes, the guests, and what rings and scattered writes get
- Know a ring's poll after waking without POLLRDHUP
- Keep the probe from depending on the watchdog
- Hold the probe's write-back only once its child asks for that
- List the lost copies and the slow msync for the guests, and record a hang on 6.12
- Reserve the next flags, inode bytes and channels, and protocol 13
- Type the questions between nodes, and drop protocols 8 to 10
