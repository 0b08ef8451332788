# The runs after ddb0f336

ddb0f336 has the work that CI had refused three times, with the fixes of its two flaky tests. This page lists what was run on the bug fixes that followed, and what was not.
The machine has 32 cores, and its host at times withheld a third of them.

## The reports' scripts, before the fixes

Of 52 cases, 33 showed their bug on a release build of ddb0f336, 17 did not, and two gave no verdict. Those were the scripts for the field, the flaky tests, the gateways, histories, the operator and unreadable blocks.
Most that showed nothing depend on a race. Their bugs were pinned by failpoints instead, which each bug's page names.
The scripts for crowds, separate machines, sizes and bounds were run only beside the fixes that they concern.

## Whole runs

| Tree | Load | Outcome |
|---|---|---|
| ddb0f336 | beside eight builds | One test failed: `the_kernel_does_not_hoard…` took 62 s of its 60. Its one command is now five. A second reader (a model) found that this gives it five times as long, and hides no slowdown that it used to show. |
| The first merge of the fixes, the tests on the real clock | a load of about 146 | 1,534 of 1,538 passed. See below. |
| b4af5963 | light | 26 tests failed, for two causes, and all else passed. Ganesha's tests ran its starter from the checkout, which they hide if that is in `/var`; they now run a copy. And [an open of a lock file waited for a successor](../bugs/a-running-program-got-another-builds-bytes.md#cost). |

Of the merge's four failures, two are fixed: a cycle among the modules of `fs`, and a supervisor that took a node's slow exit for a death.
**Two are open.** `opposing_renames_of_directories…` got a false `ESTALE`, and in `so_do_they_from_the_oldest_release` a starved node was fenced. Both are of kinds that [the known issues](../../docs/known-issues.md) list. Neither was traced further, and both tests still run.

`a_successor_that_dies_half_way_leaves_the_next_all_it_needs` failed once at a load of 130, and its output was lost. No cause was found.

The simulator's seed 79 of `every_promise_holds_for_system_calls_in_a_short_campaign` gave a false `ESTALE` on the branch of the turns on LIO alone. It passes in the merged tree, which only shows that the timing has shifted.

## Under starvation

With 30% of the processors' time taken away, and no retries:

| Tests | Passes | Failures |
|---|--:|--:|
| 59 on the real clock: the new and changed ones, and the two that had been flaky | 50 | 0 |
| The gateways' tests | 52 to 62 | 0 |
| The vetoed folder, the successor that dies half way, and the slow exit | 50 | 0 |

## Testers

Testers (models) tried the starting tree and the batches of fixes; [the index](../README.md#checks) has their pages. Each batch had brought in bugs of its own, so a fix that no tester has seen deserves doubt.
None has seen the fixes of [stuck records](../bugs/unreadable-records-blocked-the-trash.md), [vetoed folders](../bugs/a-vetoed-folder-crashed-samba.md) or [one cut link](../bugs/one-cut-link-made-every-bystander-a-suspect.md).

## Tests that were not seen to fail without their fix

- Four of `rejoining::programs` and `rejoining::in_passing`, which need failpoints that came with the fix.
- The fix for a full ledger has no test of its own.

## Not run

- The whole suite under starvation, and the two formerly flaky tests 100 times each.
- The farm of 64 nodes through kills, the example of a render farm, and 16 nodes on a real LIO.
- All the reports' scripts on the final tree.
- Benchmarks. The costs on the bugs' pages are counts, or times from a busy machine.
- The test with git still takes this repository as its input, which grows.

## What comes next

1. [The one verdict of death](../decisions/one-verdict.md), which is half built.
2. On LIO: half a login, and [the two bugs that the turns have brought](a-tester-on-the-turns-on-lio.md): strikes among healthy nodes on a slow disk, and a dead node of 0.2.0 that keeps new ones from mounting. That page also has a lead on logins that stop LIO 6.1.
3. [The open bugs](../../tests/known-bugs/rare.md), first the wrong answers: a long read beside a write, a takeover on a full or thin disk, and a file that very many processes map.
