# What the fixes after `18e90a58` cost

Each bug's file has its own cost. This page has their sum on a healthy chain.

```sh
TMPDIR=/dev/shm barge bench --traffic harbor --wan --validators 16 --followers 10 --seed 1 --duration 25s
```

The two commits ran in turn, three times each, on an otherwise idle VM with 32 cores of an AMD EPYC. Each run had 7,943 posts.

| | `18e90a58` | `f5546514` |
|---|---|---|
| Median wait, in seconds | 0.68, 0.61, 0.62 | 0.61, 0.62, 0.61 |
| p99 | 1.03, 0.91, 0.95 | 0.92, 0.95, 0.93 |
| A validator's CPU, in ns a byte | 18.5, 13.5, 12.8 | 13.7, 13.4, 13.7 |

The host withheld the most CPU from the first run. No difference exceeds the noise. The default load, and posts through a proxy, were not timed in this way.
