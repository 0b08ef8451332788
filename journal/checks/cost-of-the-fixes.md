# What the fixes since `c7713e51` cost

Release builds of `c7713e51` and `f35b03b7` took turns, three times each, on an otherwise idle machine with 32 cores. Every mount had `--rejoin`. Each run is given, in order. None had a wrong answer, an error or a hung call.

| | `c7713e51` | `f35b03b7` |
|---|---|---|
| `farm`, operations a second | 53,318; 67,100; 68,812 | 65,746; 72,759; 68,044 |
| `stream`, MiB/s written | 2,213; 2,259; 2,265 | 2,168; 2,319; 2,236 |
| A death: the longest wait on a healthy node, ms | 458; 510; 442 | 700; 733; 759 |
| The same for untouched files | 92; 87; 61 | 90; 79; 101 |
| `dd bs=4k`, MB/s | 74; 77; 82 | 17; 17; 15 |
| `dd bs=1M`, MB/s | 1,149; 1,192; 1,193 | 507; 564; 501 |

    allmend measure --rejoin --case farm -- --warm-up 3s -d 6s
    allmend measure --rejoin --nodes 8 --case stream -- --warm-up 2s -d 4s
    allmend measure --rejoin --fault kill --every 8 --down 3 -- --rate 40000 --warm-up 8s -d 8s

`dd` wrote 20 MB and 1 GB on a mount of `allmend up --nodes 2 --rejoin`. It writes to its standard output, and [each such write now waits for the disk](../bugs/a-script-outlived-its-steps-loss.md).

A death costs a quarter of a second more for files that the dead node had only cached. That has not been traced to a commit.
