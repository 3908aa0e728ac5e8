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
barge bench --binary BUILD --max-blobs 255 --traffic harbor --load LOAD --wan --validators 16 --followers 10 --duration 25s --warmup 5s --drain 12s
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

## Step by step

The same machine and network, at 30 MB/s in the commons, with 4,096 blobs and 64 MiB a block. Each line has three runs, made in turn with those of a neighbouring line. Times are in seconds.
The steps landed side by side, so most lines hold more than one. [fetch-ahead.md](fetch-ahead.md) and [dealing.md](dealing.md) have simulated runs with single parts left out.

| Commit | Adds | Small: mean; p99 | Longest payload | In a double burst: small p99; longest payload | Validator: ns a byte; bytes received a byte |
|---|---|---|---|---|---|
| `81541137` | Formats, and bulk that waits inside the node | 1,227, 1,870 and 3 never saved | Most never saved | | 88, 60, 40; 3.9, 3.3, 2.5 |
| `13a3ae76` | Weights, pieces uploaded once and fetched ahead, rows dealt, shorter waits | 0.83, 0.69, 0.69; 1.33, 1.16, 1.16 | 3.3, 3.0, 3.3 | | 23, 21, 21; 1.7 |
| `a712e172` | One signed part for a row | 0.83, 0.70, 0.69; 1.41, 1.31, 1.11 | 3.1, 3.7, 3.4 | 9.6, 5.9, 4.9; over 12 | 24, 19, 19; 1.7 |
| `950b9256` | Trees in thirds, manifests with their pieces, the store by rows, dealing from the parent's seal | 0.57, 0.59, 0.60; 0.81, 0.85, 0.86 | 1.3, 1.5, 1.2 | 2.0, 2.0, 1.8; 9.2, 10.0, 10.2 | 18, 17, 17; 1.7 |
| That and the dial | | 0.58, 0.59, 0.59; 0.83, 0.87, 0.85 | 1.5, 1.4, 1.2 | 1.9, 1.5, 2.0; 7.9, 7.4, 8.4 | 17, 15, 16; 1.5 |
| `bc35ebc1` | A turn keeps what it has asked for, and tickets are remembered | 0.59, 0.57, 0.58; 0.87, 0.82, 0.89 | 1.6, 1.2, 1.8 | 1.8, 2.4, 2.2; 9.6, 5.8, 4.3 | 15, 15, 14; 1.4 |

**Where the model was wrong.** It expected rows to be the foundation, and fetching ahead to add little. Counting bytes and fetching ahead took the chain from collapse to carrying the load while each blob still had its own signed part, and signing rows in their place then gained nothing that these runs can show.
It guessed 2 ns a byte. A validator takes 14, so 26 nodes and the driver need most of the machine in a burst, and the runs in which the host was busy are the worst ones. It was right that the burst is the weak point, and that it needs the dial.

**The emulator** took most of the driver's five cores, in system calls. It now moves 2 ms of a link at once in place of 32 KiB, and writes all that is due together. The driver went from 5.0 to 5.3 cores to 4.6 to 4.8, while it carried a fifth more.

**Overload bends too far.** [BENCHMARKS.md](../BENCHMARKS.md) has the runs. At twice the limit a validator receives 1.8 bytes for each in place of 1.4, so the dial is off, and the small posts, twice as many, take the processors. Hardly a payload is completed.
A node reads and hashes a post before its pool refuses it, and a follower hands over more than the chain carries. Neither has been tried yet.

**Saturated with full blobs,** blocks grow until each takes two seconds, a validator receives two to three bytes for each, and the rate is no better than before rows. That is less than the same links carry of Harbor's mix. [full-links.md](full-links.md) traces the causes.

**A wrong guess of the driver's own.** With `--binary` it did not pass Harbor's block size on, so such a chain had blocks of 512 MiB. Its nodes then wanted a tenth of the disk free, and refused every post on a fuller one.
