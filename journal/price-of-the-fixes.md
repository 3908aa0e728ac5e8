# What the fixes cost in all

Each of the [numbered bugs](bugs/README.md) says what its own fix cost. This is their sum on a healthy chain: `6dca25a`, which the reviews were of, against `1b1227a`.
The two ran in turn, three times each, on a machine with 32 cores that did nothing else.

```
barge bench --wan --signed --validators 30 --followers 15 --duration 60s --seed 1
```

| | `6dca25a` | `1b1227a` |
|---|---|---|
| Mean wait, s | 0.93, 0.98, 0.92 | 0.92, 0.91, 0.90 |
| p99 of the wait, s | 1.96, 2.06, 1.97 | 1.92, 1.79, 1.83 |
| p99 of the ideal chain, s | 1.71, 1.69, 1.72 | 1.67, 1.57, 1.58 |
| A validator's processor time for a block, ms | 36.0, 34.3, 33.5 | 38.2, 37.7, 38.4 |
| A follower's, ms | 22.1, 20.9, 20.4 | 21.1, 20.9, 21.2 |
| A validator's peak of memory, MB | 68, 68, 68 | 69, 69, 69 |
| The whole command, s | 72, 72, 72 | 80, 80, 80 |

A run has 182 posts, so its p99 is the second worst. Every post was saved, and no round was lost.

**The wait is the same,** since the ideal moved with it. **A validator works about a tenth more.** And the command takes 8 s longer outside the minute that it measures. Neither has been traced to a fix.
The costs that matter more are those after a fault, such as a 503 where there was a wrong answer, and blobs that [stay longer on disk](bugs/blobs-outlive-their-window.md). Nothing was measured with 120 validators, or on more than one machine.
