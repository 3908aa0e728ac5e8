# Dealing rows

## The problem

Batches of blobs were coded 66 of 119, so a validator received and sent 1.8 bytes for each, hashed every shard and then every blob, and did the first on its deciding goroutine.
At 240 blobs a block a byte cost it 11.8 ns, where the floor is 2.3. These were measured on one core:

| Step | ns a byte |
|---|---|
| SHA-256 | 0.61 |
| TLS, sending and receiving, in writes of 128; 16; 2 KiB | 0.5 + 0.7; 0.8 + 0.8; 4.1 + 2.3 |
| Encoding and decoding: Leopard, 66 of 119; 80 of 119 | 0.22 + 0.8; 0.16 + 0.58 |
| The classic code, 112 of 119 | 0.12 + 0.15 |
| A copy; with its allocation and collection; into a fresh page | 0.09; 0.18; 0.5 |

## The code

A full row of a large block is coded 80 of 119, the least parity at which the honest relays suffice. A first draft chose the code by how much the proposer had dealt so far, and named it in the label.
A restarted proposer could then deal a row under a second label, and split the relays between the two. The code now follows from the round and the row's size alone.

Shards from other relays are not hashed unless the rebuilt row is wrong, which saves 0.6 ns a byte. Left at that, 39 liars could each spoil the rebuild of 16 rows, one after another, which we put at 2.5 s of work.
So one forgery has every shard checked for 1,024 heights. Shards of 16 KiB or less are always checked: that takes less than handling their message.

## The dial

It has since been [replaced](borrowing.md).

The plan was a second code, 112 of 119 out of 238 points, with second fragments for a short row. A draft with thin parity alone had carried 5 blobs a second in place of 32 once 6 of 20 validators were dead.

| Option | Verdict |
|---|---|
| A second code | Labels, allowances and budgets would all depend on the dial. Not built |
| Relays send to only some validators | The proposer still sends 1.49 bytes for each, and its link bounds a height. Not built |
| **The proposer deals to only 85 relays, in rotation** | Chosen. The code, the label and the relays stay as they are, and the shards that were kept back are the second fragments |

The dial has two positions, and one validator's word turns it. A report from a third of the power, as planned, would let liars starve any smaller group. The price is that one slow validator keeps everybody at 1.49.

**Two wrong guesses.** The next proposer was among the relays, and its busy link made everybody short. And a row was overdue by its own size, though it waits behind all the rows before it.

| 16 validators and 10 followers, Harbor, emulated gigabit links, a quiet machine, three runs | Dealt to all | The dial, before those two fixes |
|---|---|---|
| Small posts' p99, s | 1.38, 1.01, 1.14 | **0.91, 0.95, 0.89** |
| The slowest payload | 4.3, 2.9, 3.2 | 2.2, 2.9, 2.1 |

Later changes to the way of a post met the healthy limits without the dial, at 0.81 to 0.86 s. It then mattered in a burst of 60 MB/s: the small posts' p99 went from 2.02, 2.04, 1.82 to 1.93, 1.47, 2.04, and the slowest payload from 9.2, 10.0, 10.2 to 7.9, 7.4, 8.4.
Validators still received 1.5 bytes for each, so it had fallen for part of those runs. One report turned it off for 512 heights, which outlasts any burst. The pause now begins at 8 heights and grows.

**It gains nothing on a full link.** There the dial falls at once, probably because some connection is always recovering from a drop.

| 100 Mbit/s, 96 blobs a block | Dealt to all | The dial | The dial, never falling |
|---|---|---|---|
| Measured, 16 validators on crowded cores, saturated: blobs a second | 40.7, 36.8 | 37.6, 41.1 | 31.6 |
| Simulated, 46 validators, saturated: blobs a second | 26.3 | 27.2 | 24.7, 24.7, and a lost round in each |
| Simulated, 25 blobs a second: bytes received as shards; mean wait | 1.47; 1.27 s | 1.46; 1.24 s | 1.01; 1.20, 1.10 s |

In the last row it fell although nothing was wrong. We suspect the simulator's slow start, which the emulator lacks, so **real links may turn it off more often than the table for Harbor suggests.**

## Memory and the collector

A profile at 240 blobs a block had the collector, page faults and fresh buffers at a third of the CPU. Seven validators, saturated for 20 s, one run each on shared cores:

| | ns a byte | Peak MB |
|---|---|---|
| Rows dealt by workers | 11.2 | 270 |
| **Garbage may grow to six blocks, up to 288 MiB, and large frames are pooled** | **7.9** | 417 |
| The same through `GOGC`, which returns fewer pages | 8.5 | 434 |

With Harbor's mix, five validators at 15 MB/s took 17 ns a byte: the deciding goroutine 32%, sockets and TLS 22%, posts' signatures 10%, the disk 9%, and rebuilding with its hashes 7%.
We guessed that the replica ran too often, and had it rest for up to 3 ms between passes. That gave 17.3 and 16.0 against 17.0: its share fell by two points, and the scheduler's rose by as much. Its work follows the posts, not the passes. It was left out.

The classic code replaced Leopard where the parity is 16 or less. In `BenchmarkRow`, on a busy core, a rebuild fell from 1.07 to 0.45 ns a byte among 16 validators, and from 1.0 to 0.68 among 49. It changes nothing among 120.

## What is not met

- **60 blobs a second at 100 Mbit/s.** It is about 40. A height's rows are dealt only once the last height's have arrived, so the links idle for two hops and a vote in each. The model needed three proposers dealing at once for 70% of a link.
- **Few validators on cold, slow links.** Among ten at 100 Mbit/s a shard has 130 KB, and takes four round trips in slow start. Validators then pull rows that are on their way, and beside three liars an honest proposer lost round 0 in two of nine simulated runs. Nothing tells the replica that a frame is half read.
- Pulling is in [bug 160](bugs/false-pieces-cost-an-honest-proposer-its-round.md).
