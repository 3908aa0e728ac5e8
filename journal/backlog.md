# A backlog must make no work

2027-01-08

## The problem

Harbor's burst missed its limits in five runs of six, and twice the limit saved two thirds of the best rate. Among 120 validators on separate machines, payloads waited 6 to 8 s on idle processors.

We logged each height's gifts, requests, deals and votes among 16 validators and 10 followers. The machine was shared, so these figures show mechanisms and not speed.

| Seen | Cause |
|---|---|
| The large rollup had 16.8 MB in every block of a burst, and needed 18 to 20 | Half a turn for an account |
| Proposers asked for 67 to 174 MB, for blocks of 33 | In a backlog every batch was old enough to be asked of all three origins |
| Blocks with no small post at all | The commons went oldest first, and the oldest filled the turn |
| 4 to 11 MB were dealt after the height had opened, and the seal came 0.2 to 0.3 s late | Backups were still offered to the next proposer, which lingered for them |
| Followers uploaded up to 167 MB in one height | Each handed over four turns, and again with each new signature or standby |

Each of these makes blocks slower, and slower blocks make more of each. So the chain had two stable states.

## What was built

- **Small posts have room beyond the turn,** and the half-turn limit is gone. The model needed that limit only to keep small posts from waiting behind payloads. The extra room does so behind any number of accounts. Only posts with a token get it, so it takes nothing from anybody once the pace binds.
- **The chain says when there is a backlog:** one of the last three blocks was full. All origins then give every blob and batch ahead, backups too. Nothing is striped, and no seal waits.
- **Odd and even heights.** At first each standby gave a batch to the last turn that it knew. Backups come 0.1 s later, so the three got out of step for good: a turn fetched 29 MB, and found that its parent had taken up to 12 of them. Now the post's name says at which heights it may be given.
- **A follower hands over five times what a block has lately taken of it,** while there is a backlog.
- **A turn hedges for a quarter of its size at most.**
- **A proposer has an eighth of the capacity on its way** in a backlog, and a third otherwise. That replaces asking for a sixth at first.
- **Detours.** A session between two of 120 validators carries a gift once in minutes, and so its window is always small. Each far blob now goes whole through another validator of the proposer's region.

| For far gifts | Why, or why not |
|---|---|
| More heights of lead | A standby has four blocks for a piece. Every honest one would then seem to withhold |
| Stripes | They are 1.7 times the bytes, on a link that the shards of a burst already fill to two thirds |
| Larger receive buffers | The sender's window is as cold |
| **Detours** | One more hop within a region, and no parity. A lying neighbour costs a request to the origin |

## Figures

16 validators and 10 followers on one quiet machine with 32 cores, in the commons, with seeds 1 to 3 and the builds in turn. The flags were `--duration 18s --warmup 3s --drain 4s --burst double --burst-at 1s`.

| | Small, p99 | Batch, longest | Payload, longest |
|---|---|---|---|
| `0f1b07a7` | 3.25, 2.50, 1.88 | 4.96, 4.02, 2.36 | ten unsaved, 5.62, 5.52 |
| All of the above, with an eighth on its way at all times | 1.47, 1.92, 1.32 | 2.88, 4.25, 2.39 | 3.35, 5.05, 2.75 |

`TestAQuarterOfHarbor` has TCP's slow start. Each cell is a mean and a p99, of one seed or two.

| Validators | Build | Calm: payload | Burst: small | Burst: payload |
|---|---|---|---|---|
| 50 | The first two points, the follower's window and the hedges | 1.69; 2.66 | 1.09; 2.53 | 2.67; 3.49 |
| 50 | And detours, odd and even heights, and no wait for other origins without a backlog | 1.38; 1.69 | 0.90; 1.36 | 1.75; 2.97 |
| 16 | The same | 1.45, 0.89; 1.77, 0.97 | 0.93, 0.86; 1.66, 1.56 | 1.71, 1.42; 2.32, 2.71 |
| 16 | An eighth on its way at all times | 1.80, 1.05; 2.48, 1.30 | 0.95, 0.89; 1.84, 1.89 | 2.21, 1.73; 3.00, 2.70 |
| 16 | That, and turns of 3/8 of a block | 1.62, 1.03; 2.06, 1.27 | 0.76, 0.76; 1.14, 1.09 | 2.25, 1.86; 4.00, 3.48 |

So a small window costs cold sessions time, and it binds only in a backlog.

`07191afd`, which also has the new choice of relays, ran once among 120 validators and 20 followers on separate machines. The longest payload waited 1.2 to 1.5 s when calm, in place of 6 to 8, and 3.7 s in a double burst.

## Overload

| Cost | Change |
|---|---|
| A follower's sessions [ended without end](bugs/a-follower-overflowed-its-outboxes-without-end.md) | It hands over what its outboxes hold |
| Posts that overtook each other made it doubt its standbys, and hand its window to new ones | No doubt in a backlog, while the post's account is being served |
| A post's signature wore out just after it had left | The node signs it again while it waits. A client's own signature still costs a second upload |
| A refused post had been read and hashed | The API remembers whom the pool has refused since the last block, and closes the connection of a large body |
| Beyond 4,096 connections, each new one evicted the post that had waited longest | Posts that have been read give way last, and `Retry-After` spreads the others over 8 s |
| On busy processors a proposer planned for up to 6.6 s in one turn | A review rests for five times what it took |

These ran on the quiet machine with `--load 110 --duration 18s --warmup 6s --drain 1s --scan 0`, once each. `731fe2ce` has the first and the fourth change, and a first form of the fifth. None was timed by itself.

| MB/s saved | Commons | Shares |
|---|---|---|
| `07191afd` | 10.3, while the machine's host was busy | 41.8 |
| `731fe2ce` | 46.1 | 41.4 |
| The same, on a busy host | 3.7 | 35.0 |
| `b051837f`, with all the changes, in turn with that | 35.4 | 33.5 |
| `7aae1f08` and its parent, three seeds each | 39.1, 47.3, 46.8 | 45.3, 43.1, 45.4 |

Offered 58 MB/s on the busy host, `731fe2ce` saved 49.3 and `b051837f` 54.4. So 90% is not reached. At 110 a validator receives 1.4 bytes for each in place of 1.25, and full blocks come 1.5 times a second in place of 1.8.
Probably that is because batches and small posts, which have three origins each, then take most of a block. It has not been traced on a quiet machine.

**Wrong guesses.**

- Turns of three quarters of a block, and twice the proposer's window, gained nothing in a simulated overload: 13.2 and 13.6 MB/s of a quarter of Harbor, against 14.1. The first and the last of those runs ended early, for lack of memory.
- The first `Retry-After` gave 8 s to everybody beyond the first 4,000, and requests that waited for a turn counted as holding the connections. A saturated chain then stood idle for 7 s.
- Waiting for pieces only until 420 ms after the parent made a cold session miss three turns in a row. A post that has missed one gets 750 ms from its request.
- A batch of 16,384 blobs of 2 KiB took 1.65 and 1.56 s among four validators on loopback, and not the 8.9 s of one earlier run. Its 32,768 messages took 0.13 s of that, so they still go one by one.

**Not built.** A proposer could deal given posts before its parent is sealed, for about 8% by arithmetic. A lying standby could then have a piece dealt twice, and nobody could tell who it was.

**What is left.** `posts` has about 6,100 lines, against 4,261 at `b930fe78`. A pool is still sorted whole, and a post's signature is still checked by each origin and again in its row.
