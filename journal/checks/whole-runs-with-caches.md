# Runs of all tests, while the caches and rejoining were built

On one machine of 32 cores with Linux 7.3, which other work kept overloaded. None ran on Linux 6.18.

| Commit | Tests | Failed | Cause |
|---|--:|---|---|
| `b8ebaa5d` | 1,711 | Seven of `early_fences` | Their rig compared members without their new traits. |
| | | Two of `walking` | A check of a silent node's directory still waited for its ACL. |
| | | The list of commands in the help | `quota` and `scrub` were missing. |
| `6ac58900` | 1,775 | Those two of `walking`, and the help | Their fixes had not landed. |
| | | Two of `upgrades`, on unknown flags | The flag of a wide volume was refused on a narrow one. |
| | | Two of `crowds` | [Stale verdicts, and dead neighbours that were found late.](../decisions/crowds.md) |
| `62be7525` | 1,809 | `a_directory_whose_rename_was_killed…` | **A wrong answer:** the kernel kept an absence past a killed `rename`. |
| | | `…a_lone_reader_start_no_thread` | [A new caller counted as company.](../decisions/threads-for-bytes.md#reading-requests-on-several-threads) |
| | | One of `crowds` | The dead neighbours again. |
| `ab3a145d` | Stopped at 333 | `torture`, with seed 1 | **A wrong answer:** [a new owner showed elsewhere first.](../bugs/a-change-showed-elsewhere-before-at-home.md) |
| `b1045b87` | 1,817 | `writers_stop_at_the_limit_although_one_is_killed` | The test took a refused create for a failure. By the log's times the tree was over its limit, within the documented bound. It now requires that. |
| `da55bdb5` | 1,817 | `the_replays_of_two_full_journals…` | Its set-up raced. It holds each victim's checkpoint, and the first filled its journal while it had an unreleased change of the root. A release needs room, so the second could not walk to its files. A survivor now takes the root beforehand. |

`a_directory_is_followed_while_jobs_keep_renaming_between_other_directories` failed once in a run of its own, and **its cause was not found.** It then passed 48 times under load. It allows for no move that is confirmed late.

## The simulator

| Options | Seeds | Failed |
|---|--:|--:|
| `--quotas --scrubs`, at `274c38d6` or just before | 4,400 | 0 |
| `--syscalls --quotas --scrubs`, the same | 2,000 | 0 |
| `--syscalls`, at `b1045b87` | 3,000 | 0 |

Campaigns on the way left about a dozen seeds of `--syscalls` failing, each on a commit of its own: see [the gates](../decisions/gates.md) and [the second reading](changed-tests-with-caches.md). The 200,000 seeds that the gates were to pass have not been run.
