# Compiling each future once

## The problem

A clean release build of `e0fb3075` took 32 processor-minutes, and a build of all tests 77. `nm` showed why: 6 MB of the program's 36 MB of code were copies of our own functions, 5.6 MB were destructors, and tokio's task harness was there 498 times.

## What was tried

| Change | Result |
|---|---|
| `#[boxed]` on each `async fn` that another crate calls, and on 19 that many modules call; `spawn` hides its future's type | The tests' program went from 34.9 to 27.2 MB of code, and tokio's share from 1.9 to 0.5 MB. The parts were not timed apart. |
| `lto = "off"` in the tests' profile | No gain seen: 26 processor-minutes with the dependencies, against 17 without them. Not kept. |

**A wrong guess** was that only other crates compile a future again. Codegen units of its own crate do too: the libraries up to `fs` had nine copies of `load_shared`.

The attribute is our own, since it must keep each argument, such as a guard, whole until the future ends. `async-recursion` was not tried.

## The result

Alternately, on 32 cores of an AMD EPYC. The load is `allmend measure --rejoin -- --workload farm --duration 10s`, on 64 nodes.

| | `e0fb3075` | `05fba1d2` |
|---|--:|--:|
| `cargo build --release`, clean, once: processor-seconds | 1,910 | 1,196 |
| The same, by the clock | 158 s | 88 s |
| `farm`, operations a second | 49,958; 45,677; 51,553 | 47,776; 43,613; 9,375 |
| Seconds for which the host withheld processors in those runs | 10; 58; 32 | 40; 82; 405 |
| Operations for each second of the nodes' processor time | 2,039; 2,021; 2,166 | 2,105; 1,991; 830 |

The build is 37% cheaper, and the aim was half. **`farm` was slower in all three pairs.** The host withheld more in each of those runs, and in the first two an operation cost the same. So a cost of 4% is neither shown nor excluded.

Left to try: fewer codegen units, and the generic functions that the attribute cannot help (`serve_from`, `read_around_errors`, `with_space`, `commit`).
