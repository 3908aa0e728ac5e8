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

## With all the fixes

The same method, for the last commit that changed the programs. No post was unsaved, and nothing was tuned.

| | `18e90a58` | `74967f57` |
|---|---|---|
| Harbor: small posts' mean wait, in seconds | 0.66, 0.61, 0.60 | 0.61, 0.61, 0.61 |
| Harbor: their p99 | 0.93, 0.91, 0.87 | 0.89, 0.87, 0.85 |
| Harbor: a validator's CPU, in ns a byte | 18.0, 13.1, 13.0 | 13.8, 13.3, 13.4 |
| Harbor: a follower's | 13.7, 8.8, 8.7 | 9.6, 9.1, 9.2 |
| Default: median wait | 0.53, 0.50, 0.53 | 0.50, 0.53, 0.49 |
| Default: p99 | 0.79, 0.79, 0.78 | 0.82, 0.83, 0.75 |
| Default: a validator's CPU, in ms a block | 24.6, 26.4, 24.4 | 27.3, 23.9, 24.7 |
| Default: a follower's | 12.5, 13.6, 12.5 | 14.8, 13.0, 13.7 |

The waits do not differ beyond the noise. The machine's very first run took the most CPU again. In the other two pairs at Harbor's load, validators took 2 to 3% more and followers 3 to 6% more.
