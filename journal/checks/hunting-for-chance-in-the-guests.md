# A hunt for tests that fail by chance

The CI had failed on `88b82143` by [one test in a guest](../bugs/a-test-held-the-page-that-its-job-needed.md#the-second-time-a-single-store). A tester (a model) looked for more, on six cores of a machine with four to eight times as many busy threads as cores.

Plain repeats find little in a guest, since its clock counts instructions. What does vary there was made to vary more:

| What varies | How it was forced |
|---|---|
| The dirty pages that earlier tests have left on a thread's account | *Debt:* that entry's loop of `dd` |
| Which files must first be fetched from the host, which takes any time by the guest's clock | *Cold:* `drop_caches` in the guest before each test, and then only the node's code fetched |
| Whether a woken thread runs before its waker | *Batch:* `chrt -b` for all processes |

| Product | Kernel | Tests | Forced | Passed |
|---|---|---|---|---|
| `88b82143` | 6.1, 6.12 | Both lists | | 198 of 198, 281 of 281 |
| | 6.12 | Most of those with writable mappings | Debt | 65 of 65 |
| | 6.12 | The newest, and those of gates, pages and sizes | Cold, debt | **61 of 62** |
| | 6.12 | The list | Batch, debt | 281 of 281 |
| | 6.12 | 50 that store to a mapping, five times, after the second fix | Debt | 250 of 250 |
| | The host's | 145 that are new or changed since `3a8d578a`, four times | | 580 of 580 |
| `fba1d3af` | 6.1, 6.12 | Both lists | | 198 of 198, 281 of 281 |
| | The host's | Nine more new ones, eight times | | 72 of 72 |

The one failure was `a_store_becomes_durable_by_itself`, with the same cause as the CI's. The load alone failed nothing.

The listed tests that have a sleep or a limit in time were read, and so were most of the new ones. Two go on after `unmount` without waiting for that node to exit:
`a_newcomer_waits_for_the_successor_of_a_node_that_was_alone` and `a_volume_of_the_previous_release_takes_a_second_lun_once_its_nodes_are_upgraded`. They passed with the leave slowed by 1.5 s and 0.4 s, and were left as they are.

Nothing was forced on 6.1, and most of the list has not run cold.
