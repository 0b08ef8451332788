# What the fixes since `c7713e51` cost

Release builds of `c7713e51` and of a later commit took turns, three times each, on an otherwise idle machine with 32 cores. Every mount had `--rejoin`. Each run is given, in order. None had a wrong answer, an error or a hung call.

| | `c7713e51` | `f35b03b7` |
|---|---|---|
| `farm`, operations a second | 53,318; 67,100; 68,812 | 65,746; 72,759; 68,044 |
| `stream`, MiB/s written | 2,213; 2,259; 2,265 | 2,168; 2,319; 2,236 |
| A death: the longest wait on a healthy node, ms | 458; 510; 442 | 700; 733; 759 |
| The same for untouched files | 92; 87; 61 | 90; 79; 101 |
| `dd bs=4k`, MB/s | 74; 77; 82 | 17; 17; 15 |
| `dd bs=1M`, MB/s | 1,149; 1,192; 1,193 | 507; 564; 501 |

| | `c7713e51` | `2e3eefdc` |
|---|---|---|
| `farm`, operations a second | 55,324; 67,249; 71,140 | 35,520; 35,385; 36,556 |
| `stream`, MiB/s written | 2,197; 2,280; 2,240 | 1,661; 1,686; 1,871 |
| A death: the longest wait on a healthy node, ms | 498; 431; 460 | 14,580; 13,990; 14,170 |
| The same for untouched files | 124; 88; 51 | 10,880; 10,670; 10,700 |
| `dd bs=4k`, MB/s | 66; 79; 68 | 12; 13; 17 |
| `dd bs=1M`, MB/s | 1,150; 1,211; 1,087 | 478; 536; 533 |

| | `c7713e51` | `0bf808b5` |
|---|---|---|
| `farm`, operations a second | 50,505; 55,590; 58,050 | 57,340; 50,460; 56,895 |
| `stream`, MiB/s written | 2,067; 1,854; 1,980 | 1,689; 1,376; 1,577 |
| A death: the longest wait on a healthy node, ms | 464; 520; 668 | 3,180; 6,120; 1,230 |
| The same for untouched files | 186; 265; 250 | 3,180; 6,120; 749 |

| | `c7713e51` | `af4a1b37` |
|---|---|---|
| `farm`, operations a second | 49,269; 61,024; 63,703 | 56,176; 58,811; 57,498 |
| `stream`, MiB/s written | 2,180; 2,217; 2,262 | 1,332; 1,428; 1,298 |
| A death: the longest wait on a healthy node, ms | 825; 528; 504 | 1,090; 1,040; 1,110 |
| The same for untouched files | 293; 176; 88 | 496; 445; 657 |

| | `c7713e51` | `67a41130` |
|---|---|---|
| A death: the longest wait on a healthy node, ms | 509; 501; 488 | 7,890; 844; 860 |
| The same for untouched files | 128; 130; 74 | 7,890; 262; 214 |

| | `c7713e51` | `e827503d` |
|---|---|---|
| `farm`, operations a second | 53,870; 60,622; 60,088 | 55,866; 56,459; 55,244 |
| `stream`, MiB/s written | 2,162; 2,050; 2,143 | 1,316; 1,272; 1,301 |
| A death: the longest wait on a healthy node, ms | 716; 489; 554 | 5,370; 854; 1,010 |
| The same for untouched files | 623; 162; 229 | 5,370; 287; 335 |

    allmend measure --rejoin --case farm -- --warm-up 3s -d 6s
    allmend measure --rejoin --nodes 8 --case stream -- --warm-up 2s -d 4s
    allmend measure --rejoin --fault kill --every 8 --down 3 -- --rate 40000 --warm-up 8s -d 8s

`dd` wrote 20 MB and 1 GB on a mount of `allmend up --nodes 2 --rejoin`. It writes to its standard output, and [each such write now waits for the disk](../bugs/a-script-outlived-its-steps-loss.md).

At `f35b03b7`, a death costs a quarter of a second more for files that the dead node had only cached. That has not been traced to a commit.

**The fixes between `f35b03b7` and `2e3eefdc` halve the rate of `farm`,** to less than the promised 40,000. The run with a death asks for that rate, so much of its waits is probably a backlog. It was not repeated at a lower rate.
The cause was [the search for holders of removed files](../bugs/searches-for-holders-starved-the-farm.md), which `0bf808b5` mends.

At `0bf808b5`, the two longest waits came before the death: the cold nodes had fallen behind in the warm-up. Neither that nor the stream's cost is traced.
`af4a1b37` also confirms every write. Its runs had no such backlog.
**At `67a41130` and `e827503d`, the first of three runs again had waits of seconds on untouched files.** They may be that backlog, and are not traced. The other figures of `67a41130` were cut from its output by mistake.
