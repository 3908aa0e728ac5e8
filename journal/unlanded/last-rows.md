# The last rows of a block, and overload again

2027-01-08

## The problem

Harbor's small posts had a p99 of 0.86 to 0.97 s against a limit of 1, and [twice the limit](../twice-the-limit.md) kept 86 to 95% of the best rate.

All runs had 16 validators and 10 followers on a VM with 32 threads and a shared host, emulated links of 1 Gbit/s and a RAM disk. We first filled and freed 59 to 84 GB of its memory. Each figure is one run, and the trials ran on several such VMs, so differences under 0.03 s or 3 MB/s mean little.

## Where a small post waits

A height took 0.34 s. A post waits for the rest of one and the whole of the next, and all else is 0.05 s on average.
Validators saw a seal after 0.08 s, but prevoted only after 0.17, because the rows that leave with it go through relays in other regions. From the round trips alone:

| Shards needed, of 119 | 80 | 66 | 39 | Sent directly |
|---|---|---|---|---|
| From seal to commit, in ms | 303 | 272 | 229 | 225 |

| Trial, healthy for 15 s | Mean | p99 | Received for each byte | Verdict |
|---|---|---|---|---|
| Before | 0.62, 0.62 | 0.89, 0.88 | 1.29 | |
| A block takes no post once its parent is precommitted | 0.67 | 1.06 | 1.33 | Batches waited 2.2 s |
| Or once a third have precommitted | 0.63 | 0.86 | 1.29 | Batches waited 1.4 s |
| Gifts are dealt before the parent's seal | 0.61 | 0.88 | 1.29 | No gain |
| No seal waits for a new gift | 0.62 | 0.88 | 1.29 | No gain by itself |
| **Quick rows:** a third of the shards rebuild a row of up to 1 MiB | 0.58 | 0.84 | 1.46 | Kept |
| Those, with early gifts | 0.58, 0.58 | 0.90, 0.85 | 1.47, 1.51 | |
| Those two, with up to 3 MB in quick rows | 0.57 | 0.85 | 1.70 | Too many bytes |
| Quick rows, and no wait for a new gift, in five variants | 0.57 to 0.58 | 0.83, 0.82, 0.81, 0.84, 0.85 | 1.50 | Taken out again |
| Quick rows, and a shorter wait | 0.58 | 0.92 | 1.50 | |

Quick rows cost up to a tenth more processor time. They have not been tried by themselves among 120.
Without the wait, `TestGiftsWithoutBytesOnlyDelayPieces` took 2.2 s of 2. A form that waits only after a draw or a failed request passed it and gave 0.86, but was too late for this release. It and the first three trials are not in the history.

Two more causes were the followers'. [Far validators counted as silent](../bugs/far-validators-counted-as-silent.md), and lost their followers.
And where the large rollup's follower was its region's root, it sent up to 117 MB/s, and a burst's p99 was 1.99 and 2.04. A validator now gives a busy child's place to a follower that is not busy. Bursts then had 1.63, 1.47 and 2.67.
In that last run a modest uploader lost its place amid the burst, so on gigabit links a follower is now busy only from 67 Mbit/s. The one run after that had 1.44. No test covers the change of place.

## Overload

**Our guess, the planning, was wrong.** At 112 MB/s a proposer's plan took 4 to 6 ms on average. The rate is that of two blocks in 1.1 to 1.2 s, which is the time to deal one, relay it and vote.

| Trial | Saved at 66 MB/s | At 112, commons | At 112, shares |
|---|---|---|---|
| Before | | 51.4, 52.0 | 51.6, with 3 cores withheld |
| **What may be dealt ahead counts bytes, and not weight** | | | 56.3 |
| Turns of 48 MiB, which would raise the best rate too | | 59.5, with 55.3 committed | |
| Early gifts | 56.4 | 54.5 | |
| The small fetch window of bug 1063's fix | 45.1 | 49.2 | |
| **At least 8 MiB on gigabit links** | 56.0 | 54.4; 49.0 on a later build | |
| Every batch goes to one gateway in a backlog | 50.0 | 50.0, 52.9 | |

The last was not kept, since it may close the gap by lowering the best rate.

## Taking rules out of `posts`

| Without | At 66 | At 112, commons | Shares |
|---|---|---|---|
| Early new signatures, and the follower's limit on copies | | 51.8 | 55.8 |
| The rule that fetched gifts keep their places | | 51.3, with 47.9 committed | |
| Those three, odd and even heights, gathering, and gifts before offers | 52.0 | 47.8 | 51.6 |

Together they are worth about a tenth of the rate. The first row is within the noise, but the commons has no margin to spend. Nothing was removed, and `posts` has about 6,400 lines, against 4,261 at `b930fe78`.

## The result

`3e3321f6`, on one VM with 32 threads of an AMD EPYC, after filling and freeing 59 GB of its memory. The retention is 30 s. No run lost a round or had a wrong answer.

```
TMPDIR=/dev/shm barge bench --traffic harbor --wan --validators 16 --followers 10 --seed SEED [--signed] FLAGS
```

**A1 and A2 hold in all six runs** with `--duration 56s --warmup 4s --drain 3s --burst double,small,spike --burst-at 6s`. Every post of those windows was saved.
A cell has the small posts' p99, the longest batch and the longest payload. "Calm" is the worst of four windows of about 5 s: one before the bursts, and one from 5 s after each. Steal is the mean number of cores that the host withheld.

| Posts, seed | Calm (1; 1.5; 3) | Twice the load (2; 5; 6) | Three times the small posts | The spike | Steal |
|---|---|---|---|---|---|
| Commons, 111 | 0.85; 0.97; 1.48 | 1.36; 3.30; 5.30 | 0.90; 1.00; 1.60 | 1.86; 2.37; 3.75 | 0.1 |
| Commons, 113 | 0.92; 1.07; 1.48 | 1.39; 3.45; 4.74 | 0.97; 1.06; 1.72 | 1.75; 3.04; 4.17 | 0.0 |
| Commons, 115 | 0.85; 0.87; 1.40 | 1.37; 2.47; 3.43 | 0.95; 1.01; 1.58 | 1.89; 3.08; 4.13 | 0.1 |
| Shares, 112 | 0.92; 0.95; 1.47 | 1.45; 3.19; 3.87 | 0.95; 1.13; 1.61 | 1.44; 2.48; 3.60 | 0.0 |
| Shares, 114 | 0.89; 0.94; 1.33 | 1.36; 3.00; 3.22 | 0.92; 1.02; 1.47 | 1.51; 2.36; 3.50 | 0.0 |
| Shares, 116 | 0.95; 1.09; 1.58 | 1.48; 3.16; 3.98 | 0.91; 1.13; 1.59 | 1.54; 2.39; 3.14 | 0.2 |

The 24 calm windows have a small p99 of 0.74 to 0.95, so the worst has gained little margin. The spike's is worse than the 1.17 and 1.36 of two earlier runs, and we have not traced why.

**R5 misses in one run of six** with `--duration 18s --warmup 6s --drain 1s --scan 0 --load LOAD`.

| Load | Posts | Seeds | Saved, in MB/s | Of 56.4 | Steal |
|---|---|---|---|---|---|
| 64 | Shares | 102 | 56.4 | | 0.3 |
| 64 | Commons | 101 | 51.0 | | 0.3 |
| 112 | Commons | 121, 123, 125 | 51.3, 52.1, 48.6 | 91, 92, **86**% | 0.2, 0.1, 0.0 |
| 112 | Shares | 122, 124, 126 | 51.1, 52.1, 52.6 | 91, 92, 93% | 0.4, 0.1, 0.1 |

We do not take 51.0 for the commons' best, since earlier builds saved 56.0. With shares, the large rollup's surplus still waits in its client.
This commit's proposers also drew by lot in every turn, by a slip that was found afterwards. They fetched up to 1.19 copies of a blob. That slip was in the trials from the fetch window on, too.
Next to try are these runs without it, and then early gifts, which need a bound on what a lying gateway can have dealt twice.
