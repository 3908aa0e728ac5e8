# What the fixes cost in all

Each of the [numbered bugs](bugs/README.md) says what its own fix cost. This is their sum on a healthy chain: `6dca25a`, which the reviews were of, against `4e58caf`.
The two ran in turn, three times each, on a machine with 32 cores that did nothing else.

```
barge bench --wan --signed --validators 30 --followers 15 --duration 60s --seed 1
```

| | `6dca25a` | `4e58caf` |
|---|---|---|
| Mean wait, s | 0.93, 0.86, 0.92 | 0.95, 0.92, 0.91 |
| p99 of the wait, s | 2.18, 1.69, 1.93 | 1.86, 1.79, 1.84 |
| p99 of the ideal chain, s | 1.68, 1.65, 1.68 | 1.58, 1.54, 1.62 |
| Mean wait above the ideal chain's, s | 0.22, 0.18, 0.21 | 0.30, 0.30, 0.22 |
| A validator's processor time for a block, ms | 39.0, 37.1, 35.6 | 38.0, 39.4, 38.0 |
| A follower's, ms | 24.1, 22.6, 21.6 | 21.5, 21.8, 21.0 |
| A validator's peak of memory, MB | 65, 66, 66 | 68, 68, 67 |
| The whole command, s | 72, 72, 72 | 80, 80, 80 |

A run has 182 posts, so its p99 is the second worst. Every post was saved, and no round was lost.

**The wait is about the same.** It is 0.03 s longer on average, and 0.07 s further above the ideal, which three runs cannot tell from chance.
**A validator works up to a tenth more:** 3% here, and 10% in a like comparison with `1b1227a`. The command takes 8 s longer outside the minute that it measures. None of these has been traced to a fix.
The costs that matter more are those after a fault, such as a 503 where there was a wrong answer, and blobs that [stay longer on disk](bugs/blobs-outlive-their-window.md). Nothing was measured with 120 validators, or on more than one machine.
