# Speeds at `da52e03c`

The runs so far, beside `4eb8f01`, [the baseline](baseline.md) and MooseFS, made as in [the series before](speeds-with-caches.md).

| Load, and series | System | Operations a second | p99, ms | of mutations | Longest, ms | Requests | Messages |
|---|---|---|---|---|---|--:|--:|
| `farm`, A | Now | 73,794 / 74,967 / 73,698 | 17 / 17 / 18 | 20 / 20 / 22 | 42 / 49 / 43 | 4.8 | 2.8 |
| | Tuned | 86,060 / 89,689 / 89,170 | 14 / 14 / 14 | 17 / 17 / 18 | 34 / 36 / 39 | 4.7 | 2.7 |
| | `4eb8f01` | 39,550 / 43,114 / 42,455 | 20 / 20 / 20 | 24 / 23 / 23 | 50 / 64 / 60 | 15.8 | 4.7 |
| | `08ef9d0` | 90,069 / 94,750 / 91,832 | 20 / 20 / 20 | 35 / 37 / 36 | 92 / 91 / 98 | 3.8 | 3.6 |
| | MooseFS | 31,882 / 32,244 / 33,309 | 33 / 33 / 31 | 27 / 26 / 25 | 105 / 98 / 103 | | |
| `private`, A | Now | 138,520 / 126,632 / 135,756 | 4.5 / 5.0 / 4.7 | 4.7 / 5.3 / 5.0 | 159 / 51 / 39 | 5.4 | 0 |
| | Tuned | 167,354 / 157,133 / 159,440 | 3.9 / 4.2 / 4.2 | 4.1 / 4.3 / 4.4 | 25 / 36 / 42 | 5.4 | 0 |
| | `4eb8f01` | 102,764 / 106,186 / 106,227 | 6.0 / 5.8 / 6.0 | 6.2 / 6.0 / 6.3 | 23 / 38 / 39 | 7.4 | 0 |
| | `08ef9d0` | 283,131 / 286,045 / 293,430 | 3.4 / 3.0 / 3.3 | 3.5 / 3.2 / 3.4 | 32 / 34 / 31 | 3.2 | 0 |
| | MooseFS | 19,120 / 19,828 / 19,480 | 80 / 75 / 76 | 84 / 77 / 79 | 158 / 124 / 124 | | |
| `hotdir`, A | Now | 15,808 / 16,578 / 16,162 | 38 / 37 / 37 | 34 / 33 / 33 | 83 / 86 / 113 | 7.1 | 4.2 |
| | Tuned | 18,883 / 19,913 / 19,047 | 33 / 32 / 32 | 29 / 27 / 28 | 82 / 86 / 95 | 7.1 | 4.2 |
| | `4eb8f01` | 6,752 / 8,104 / 7,776 | 71 / 64 / 68 | 72 / 64 / 68 | 112 / 97 / 106 | 10.0 | 9.2 |
| | `08ef9d0` | 6,954 / 7,480 / 7,643 | 70 / 64 / 64 | 70 / 64 / 64 | 89 / 80 / 92 | 7.1 | 16.1 |
| | MooseFS | 16,323 / 17,510 / 17,262 | 78 / 74 / 74 | 79 / 75 / 75 | 141 / 143 / 127 | | |
| `mixed`, A | Now | 28,726 / 33,628 / 31,625 | 34 / 28 / 31 | 35 / 29 / 32 | 77 / 72 / 70 | 6.5 | 5.2 |
| | Tuned | 34,967 / 36,969 / 38,628 | 28 / 26 / 25 | 29 / 27 / 26 | 82 / 63 / 81 | 6.6 | 5.2 |
| | `4eb8f01` | 10,789 / 10,561 / 10,874 | 154 / 160 / 156 | 162 / 168 / 162 | 341 / 344 / 364 | 9.8 | 8.7 |
| | `08ef9d0` | 6,638 / 6,921 / 6,925 | 713 / 754 / 745 | 762 / 770 / 803 | 1,045 / 1,072 / 1,806 | 6.0 | 23.8 |
| | MooseFS | 21,794 / 22,819 / 23,283 | 74 / 73 / 70 | 78 / 78 / 74 | 131 / 132 / 136 | | |

![Two nodes killed every 10 s, with --rejoin](plots/kills.svg)
