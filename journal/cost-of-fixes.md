# What the fixes after `18e90a58` cost

Each bug's file has its own cost. This page has their sum on a healthy chain.

```sh
TMPDIR=/dev/shm barge bench --traffic harbor --wan --validators 16 --followers 10 --seed 1 --duration 25s
```

The two commits ran in turn, three times each, on an otherwise idle VM with 32 cores of an AMD EPYC. Each run had 7,943 posts. The same command without `--traffic` gives the default load, with 86.

| | `18e90a58` | `df411d39` |
|---|---|---|
| Harbor: median wait, in seconds | 0.75, 0.62, 0.61 | 0.62, 0.62, 0.62 |
| Harbor: p99 | 1.58, 0.93, 0.91 | 0.93, 0.94, 0.91 |
| Harbor: a validator's CPU, in ns a byte | 18.7, 12.9, 12.4 | 12.6, 13.3, 12.6 |
| Default: median wait | 0.49, 0.49, 0.51 | 0.49, 0.52, 0.51 |
| Default: a validator's CPU, in ms a block | 23.6, 23.4, 22.9 | 24.1, 25.5, 24.2 |

The host withheld the most CPU from the first run. At the default load a validator took about 3% more CPU, and more in every pair of runs. No other difference exceeds the noise. Remote signers, and posts through a proxy, were not timed in this way.
