# Measuring Harbor

**The problem.** The benchmark played one kind of post, a single blob, and reported one wait. Harbor has three kinds with a limit each, and other limits in a burst and after each fault.
Saturating a chain with full blobs had shown 31 MB/s, which said nothing about a large rollup beside 300 small posts a second.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| When does the large rollup post? | It makes bytes at an even rate, and posts each payload when it is full, as a batcher does | Poisson arrivals. The model gives payloads 2.5 s instead of 1.9 for them, and 7.7 in a burst, so this choice flatters the chain. The model's limits assume the even rate too |
| Which window does a post belong to? | That in which it was due, unless it was waiting and within its limit when a fault began | Only the first. A fault would then spoil the healthy window before it |
| A class with few posts | The maximum, below 1,000 posts | A p99 of 100 payloads is their second worst |
| How is an old build measured? | `--binary`: the new driver, with that build's nodes and its own `init` | The old driver, which cannot play this traffic |
| A payload above an old chain's limit | Several at once, waiting for the last | Leaving them out would halve the load |

## Before rows

16 validators and 10 followers on one quiet machine with 32 cores (AMD EPYC), five emulated regions, 1 Gbit/s, a RAM disk, 30 s of retention, 255 blobs a block, all in the commons. The builds ran in turn, 25 s each after a warm-up of 5 s.

```
barge bench --binary BUILD --traffic harbor --load LOAD --wan --validators 16 --followers 10 --duration 25s --warmup 5s --drain 12s
```

| Build | Load, MB/s | Small: mean; p99 | Batch: longest | Payload: longest | Saved, MB/s | Payloads never saved, of about 70 |
|---|---|---|---|---|---|---|
| `b930fe78` | 10 | 0.66, 0.70, 0.59; 1.35, 1.46, 1.10 | 2.2, 1.6, 1.0 | 2.5, 2.9, 2.2 | 10.2, 9.7, 10.7 | None |
| `296750d1` | 10 | 0.63, 0.63, 0.61; 1.19, 1.22, 1.15 | 1.1, 2.1, 1.8 | 3.7, 2.5, 2.3 | 11.5, 10.5, 10.7 | None |
| `b930fe78` | 30 | 850, 745 and 774 never saved | | | 8.1, 8.5, 8.9 | 52, 56, 65 |
| `296750d1` | 30 | 830, 1,017 and 887 never saved | | | 8.2, 9.3, 8.8 | 58, 49, 53 |

So the old design misses the small posts' second even at a third of the load, and at the full load it saves *less* than at a third. The fixes of wrong answers between the two commits changed nothing here.
During the first three of the six runs the machine's host was busy with other work.

The driver and the emulated links took 2.8 to 3.4 cores, and sent posts at most 35 ms late at the p99, or 3 ms on a quiet host.
