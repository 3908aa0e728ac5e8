# Fetch ahead, seal at once

2027-01-08

## The problem

Harbor is 30 MB/s: two thirds in payloads through one follower, and 300 small posts a second that must be saved within a second. Before this change 16 validators saved 8.5 MB/s of it.

- A post of 2 KiB took a whole slot, and room and shares counted slots.
- Each new post, offer and delivered blob scanned all the others. A plan took 0.8 s at 2,048 blobs.
- A follower uploaded every piece three times, and a far origin sent it on in stripes, at 1.7 bytes a byte.
- A proposer began to fetch only once its parent was sealed, and then lingered for 250 ms.

## What a model expected

A model of 120 validators and 400 followers, with link queues but no TCP, gave these p99s in seconds for small posts, batches and payloads. Each line leaves one thing out of its five steps.

| Without | Healthy | In a burst of twice the load |
|---|---|---|
| Nothing | 0.87 / 1.04 / 1.98 | 1.40 / 1.85 / 5.56 |
| Counting bytes | 0.86 / 1.02 / 1.92 | 5.46 / 11.3 / 9.35 |
| Uploading pieces once | 0.86 / 1.02 / 1.94 | 1.39 / 1.53 / 8.42 |
| Fetching ahead | 0.92 / 1.09 / 4.51 | 1.19 / 1.68 / 11.1 |
| Sealing at once | 1.12 / 1.27 / 2.14 | 1.28 / 1.48 / 5.84 |
| Half a turn for an account | 0.87 / 1.06 / 1.93 | 5.16 / 5.81 / 5.14 |

It rejected a last small row (0.01 s), uploading straight to the proposer, two or three dealers, and sealing only finished rows.

## What was built

[protocol.md](../docs/posts.md) has the rules. These are the choices.

**Who decides which turn gets a piece.** The design offered a piece to all three known proposers, and gave it to the first that asked. The others would then wait for bytes that never come, and take an honest origin for late.
So the origin chooses, offers it to that turn alone, and the proposer declines what does not fit. With the eager pace it always chooses the last known turn. The model nearly always did too, and nobody need guess how long a height will last.
On an idle chain the two turns before would each stay open for a second, so the origin tells them to seal.

**When a turn deals.** The design let it deal from its grandparent's commit, with skip bits for the duplicates. Here it only fetches until its parent is sealed, which is one crossing later. A standby that gives a piece to several turns then costs only their fetches, so no follower need look for one that duplicates.
At first a turn also waited until it held its parent's rows, as small blocks do. In the simulator, dropping that wait took the small posts' p99 in a burst from 2.5 and 2.9 s to 1.6 and 2.0.

**Small posts ride in their offers.** Asking for 2 KiB costs a round trip, and stripes cost 20 messages.

**Only wide chains seal at once,** which are those with a `max_blobs` of 256 or more. No earlier chain could be one. The model expected six blobs a block to gain too, from 0.67 / 1.14 s to 0.62 / 0.97 in mean and p99. In `TestTheWaitInFiveRegions` they lost: 0.69 / 1.26 and 0.71 / 1.22 s became 0.75 / 1.52 and 0.77 / 1.60 on two seeds.
So small blocks still linger.

**A window at the origin.** Bytes that are asked for and come too late stay in the socket, and delay those for the next turn, which then come too late as well. So an origin halves what it gives after such a turn.

**A batch cannot be cut to fit a window.** The lots of a height follow from the genesis, so its proposer is nearly always known long before. A batch that has missed goes that much further ahead: see [bug 700](bugs/a-large-batch-was-passed-over-for-ever.md).

**Memory.** 24 blocks of others' posts would be 1.5 GB, and two blocks for each of 231 shares far more. A pool now stops at 256 MiB, and beyond that keeps 160 MiB for the shares in proportion.
So a lawful burst of two full blocks can be refused at a node that is flooded at the same time. No bound on memory can avoid that.

## Where the model was wrong

- **Its origins knew each turn's room.** Real ones all give at the same moment. The proposer asked the nearest for half a turn, then dropped those posts for older ones from the others: one turn asked for 69 pieces and named 39. The origins took that for congestion, and gave less.
  Now a turn asks for a sixth until it has heard from all, and a post that has been asked for keeps its place.
- **Four blocks with room pass over every honest piece,** nearly: two come before its turn, and cold connections lose it one more. A follower then blamed a good standby, lost it, and uploaded three times in the midst of a burst.
  Now those two blocks do not count, nor does a full one that has pieces of about the same age, and the follower waits for 2.7 s at least.
  With both changes the payloads' p99 in a simulated burst fell from 5.2 s (7 s long) to 3.4 (8 s long).
- **It had no TCP.** The first turns after a quiet time miss their pieces, since the connections start slowly.

## What each part gains

`TestAQuarterOfHarbor` plays a quarter of the bytes on links of 250 Mbit/s, here with 16 validators, 2 s of calm and a burst of 8 s. Each line leaves one thing out. Each cell has the p99 of two seeds, which with so few posts is about the longest wait.

| Without | Calm: small | Batch | Payload | Burst: small | Batch | Payload |
|---|---|---|---|---|---|---|
| Nothing | 1.27, 0.94 | 1.71, 1.03 | 2.11, 1.59 | 1.39, 1.48 | 2.02, 2.13 | 3.40, 3.10 |
| Nothing, with shares | 1.15, 1.16 | 0.99, 1.49 | 1.62, 1.44 | 1.39, 1.66 | 1.71, 1.82 | 3.12, 2.92 |
| Treating pieces as bulk: three uploads, offered to all | 1.24, 1.18 | 1.21, 1.26 | 1.70, 1.61 | **2.44, 2.48** | 3.08, 2.76 | **7.90, 7.50** |
| The third known turn | 1.14, 1.14 | 1.19, 1.46 | 1.94, 1.65 | 1.26, 1.41 | 1.60, 2.01 | **4.39, 4.51** |
| Half a turn | 1.66, 0.96 | 1.23, 1.08 | 2.13, 1.76 | **1.85, 1.59** | 2.84, 2.32 | 3.27, 2.81 |
| Small posts in offers | **1.34, 1.47** | 1.20, 1.22 | 2.45, 1.76 | 1.57, 1.55 | 1.79, 1.71 | 3.02, 2.99 |
| Sealing at once | 1.13, 0.97 | 0.93, 0.90 | 1.69, 1.41 | 1.44, 1.30 | 1.85, 1.42 | 3.53, 3.38 |

Sealing at once gains nothing here, where the model expected 0.25 s, and batches do better without it. With five batches a second few are on their way at a seal, and Harbor has four times as many. It has not been left out at the full load, which should be tried.

A turn of 11/16 of a block, in place of half, was worse in the burst: small posts had 4.3 and 2.0 s, and payloads 7.0 and 4.5.

`BenchmarkABacklog` takes on, ranks and commits 300 posts in 3.5 ms beside an empty pool, 5.5 ms beside 1,000 posts, and 18 ms beside 10,000.

**Real processes,** 16 validators and 10 followers on one quiet machine, with emulated regions, three runs each. Other work went into each step too. The figures are the small posts' p99, and the longest wait of a payload.

| Commit | Has | Healthy | Burst |
|---|---|---|---|
| `13a3ae76` | The first version of all this, before rows in the stream | 1.16; 3.3 s | Not run |
| `950b9256` | Rows, manifests with their pieces, dealing from the parent's seal | 0.81 to 0.86; 1.5 s | 1.8 to 2.0; 9.2 to 10.2 s |
| `d418c624` | The dial | Not recorded here | 1.5 to 2.0; 7.4 to 8.4 s |
| `bc35ebc1` | Turns that keep what they have asked for | Not recorded here | 1.8 to 2.4; 4.3 to 9.6 s. With shares 1.5 to 2.4; 3.2 to 7.2 s |

One of those last six runs met the burst's target of 2 and 6 s. The nodes and the load then take most of the machine's processor, so it is not known how much of the miss is the policy's.

**Overload.** Four validators, two followers and the load shared four cores, for 15 s and one run each. Offered 30 MB/s they saved 29.2, and offered 70 they saved 33.5, with every post saved in the end and no node over 720 MB.
While a build took most of those cores, 70 MB/s collapsed to 2.5: three rounds were lost, signatures of 10 s ended, and the followers uploaded each byte seven times. A follower reached 918 MB.

## What is left

[backlog.md](backlog.md) takes these up, and removes the half-turn limit.

- A pool is still sorted whole, though at most a tenth of the time.
- An origin's backlog of ordinary blobs is given ahead only by the first standby. The other two still offer it, and the next proposer may fetch some of it twice.
- A follower hands over up to four turns whatever the chain has lately carried, and again with each new signature or standby. That is what collapses on starved machines.
- A batch of 16,384 blobs of 2 KiB took 8.9 s on an idle chain in one run, and 4,000 took 0.33 s. Probably it missed its turns, since each blob is asked for and sent in a message of its own.
- A post that a pool refuses has been read and hashed first.
- `posts` has grown by two fifths, where it was meant to shrink.
