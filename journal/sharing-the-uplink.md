# A validator's link and processor at 60 MB/s

2027-01-10

## The problem

Among 520 nodes the chain carried 45 MB/s on links of 114. A validator received 1.15 bytes for each of the chain's, where 85 shards of 80 are 1.06. Its prevote came 0.68 s after the seal at the p99. Full links of 100 Mbit/s carried 38 blobs a second of 87, and a byte cost 16 ns of a core.

**The changes here mend causes that the traces showed, but over real TCP on one machine their gain is within the noise.** The gain in capacity came from dealing earlier, from the supply of posts, and from feeding the followers with fewer copies.

## No constant caps a gigabit link

By reading: the pacer allows 117.5 MB/s, the outboxes hold 256 MiB, and followers may post 123 MB/s together. A relay's budget is 1.8 shares of a full block for each round, so it grows with the pace.
In two validators' `ss` at 60 MB/s, far peers offered windows of 0.3 MB or more, and those held only one of 259 sessions back for over 6% of its time. The two had repeated 0.03% and 0.2% of their segments.

## The order on the uplink

A shard for one validator had a class of its own, with a quarter of the link while slices waited, whatever its height. Posts shared a class with slices, so a gift had one session's turn among all of a validator's followers.

`BenchmarkCapacity` with 25 validators and 15 followers, in MB/s at full size. Its figure moves by about 3 with one block more or less. From the second row on, 75 MB/s were offered for 8 s, and the payloads entered at all followers in turn, so that the links were the limit.

| Change | Before | After | Kept |
|---|---|---|---|
| One class for all shards, lowest height first, also among sessions (`44dcfb85`) | 45.1; rows at 0.65 s at worst | 46.7; 0.52 s | Yes |
| A class for posts. Shards, posts and slices share 2:2:1 (`45e3a416`) | 55.8, 59.0, 60.2 | 59.6, 62.8, 61.2 | No |
| They share 1:1:1 (`8bacb782`) | 59.0, 60.2 | 55.8, 57.1 | Yes |
| They share 1:2:1 | 59.0, 60.2 | 58.9, 62.4 | No |
| They share 2:1:2, against 1:1:1; later, with 10 followers and 70 MB/s for 12 s | 59.3, 59.1, 58.6 | 60.1, 60.0, 56.3 | No |
| A proposer's own shards get four times the share (`a3f60298`) | 57.1 | 56.1 | No |
| And the proposer two heights later is spared from relaying too | 57.1 | 57.9 | No |

- **2:2:1 starved followers.** Where three validators feed three followers that beg for everything, the honest one stayed 5 s behind in place of 0.3. `TestAFollowerWithNoHonestNeighbourKeepsUp` showed that.
- **The first change gave liars a hold.** Shards that were lent went by their heights too, and any asker may borrow. So Byzantine nodes could have put a block's worth ahead of each relay's later heights. Loans now share the class of other answers (`8a24e33f`). This was found by reading.
- The first change also moved Tidewater's simulated mean wait at the steady pace from 1.073 to 1.085 s, over its test's limit. With a class for posts it was 1.079.

Among 120 validators at 60 MB/s, with the other changes of the day, the median prevote came 0.18 s after the seal, and 0.29 s at the p99.
At 75 MB/s, 8 of 84 heights took over 0.36 s, and all validators waited alike. Six of those dealers were in the one region whose followers lagged, and the five slowest sent 91 to 110 MB/s around their turns. So the dealer's link is still the tail.

## Where 1.15 goes

The simulator counted each shard by its row. The last column is arithmetic for 120 validators.

| | Among 25, simulated | Among 120 |
|---|---|---|
| A thin row's shards | 1.064 | 1.054 |
| Labels and Merkle paths, about 450 bytes a shard | 0.008 | 0.02 to 0.03 |
| Urgent rows, a twentieth of the bytes, at 1.50 | 0.02 | 0.02 |
| Small rows, a fiftieth, at 1.8 | 0.01 | 0.01 |
| Loans | 0.001 | |
| Posts, offers and gifts, of which few validators get each | 0.26 | 0.05 |

No line was worth cutting: the urgent and the small rows buy their blocks a shorter wait.

**On full links relays stood in for healthy ones.** A relay counted as absent if any row was late and it had been silent. But rows of later heights give way, and a relay whose turn it is not has nothing to say.
Now the row must be of the current height, and the relay must owe a shard of it (`fd45671c`). `TestSaturatedLinksCarryFewCopies` with 20 validators, 20 followers, 100 Mbit/s and 16 s, on three seeds:

| | Blobs a second | From relays, for each byte of a thin row; 1.00 is due |
|---|---|---|
| Before | 40.1, 40.4, 36.8 | 1.16, 1.16, 1.20 |
| **After** | 39.7, 41.7, 39.4 | 1.11, 1.06, 1.09 |
| The spared relays are asked only when all is quiet | 36.8, 40.0, 41.4 | 1.12, 1.16, 1.21 |
| A row is overdue only from its height's opening | 38.6, 42.2, 41.7 | 1.15, 1.15, 1.12 |
| That, and a row that lacks few shards is borrowed on a full downlink too | 40.9, 39.9, 40.9 | 1.11, 1.18, 1.15 |
| That clock, and silence never counts | 41.9, 43.0, 42.5 | 1.01, 1.00, 1.01 |

We first blamed the requests to spared relays, wrongly. The last row would leave a silent failure to borrowing until two heights had passed, so it was left out. The rest is validators whose own downlinks are full. Not to count silence then gave 1.02 on three seeds, for 1.04 to 1.08, but 41.7, 44.8 and 42.0 blobs a second for 39.4, 44.5 and 43.1. It was left out too.

**Needless retransmissions moved sessions to BBR.** Within a minute among 120 validators, 3 of one validator's 129 sessions had moved, and 68 of 130 on a machine that had lost 42% of its processor time. In 69 of those the peer had reported every repeated packet as a duplicate.
Four stood at BBR's least window of four packets just then, and a session never moves back. Duplicates no longer count as losses ([bug 13000](bugs/needless-retransmissions-moved-sessions-to-bbr.md)), and a long link waits two round trips for the peer's word. The gain was not measured.

## Full links are bound by uplinks

[The earlier entry](full-links.md) blamed downlinks that overflow, and proposed a rate that the receiver sets. With 20 validators and 20 followers, a validator sends 1.9 bytes for each: about 1.25 as shards, and 0.6 as slices, since a region's four validators seed 2.4 copies.
So uplinks end at 46 blobs a second, and 37 fill four fifths of them. The simulator's drops are at gateways and coming proposers, which get each post five or six times in all. The receiver's rate could gain a quarter at most, and was not built. **60 needs 1.45 bytes or fewer.**

## The processor

`perf` of two validators and six followers among 520 nodes at 60 MB/s, in per cent. A byte cost them 15.6 and 8.0 ns.

| | A validator | A follower |
|---|---|---|
| Reading and decrypting | 12 | 15 |
| Decoding, with a follower's hashes | 9 | 17 |
| Encoding, encrypting and writing | 14 | 16 |
| Rebuilding rows, with their hashes | 22 | |
| The disk | 5 | 14 |
| The deciding goroutine | 24 | 25 |
| Go's scheduler, monitor and collector | 8 | 8 |
| Page faults, within all of those | 6 and 15 | |

| Change | By itself | Kept |
|---|---|---|
| The Leopard code gets 4 KiB of each shard at a time (`91e2d899`) | 80 of 119, with cold caches: 1.5 to 1.2 ns a byte for 1 MiB, and 1.8 to 1.2 for 2 MiB | Yes |
| A relay works out its turn only for those that it spares (`e74efb8d`) | It took 3.3% of a validator; not measured again | Yes |
| A follower verifies its own ticket once, and not for each read (`4183b540`) | It took 5% of one of five followers that served Harbor's reads | Yes |
| The collector's limit follows the live heap's peak | Four validators at 30 MB/s faulted in 2 to 5 MB/s, for 4 to 7. Memory would be kept for longer after a flood | No |
| The collector is paced by a percentage | 0.1 to 1.2 MB/s in one run, and 4 to 10 in the next | No |

Three copies of a slice could be saved, each about 1 to 3% of a follower, with a codec of our own and frames that a slow sender can pin. They were not built.
No line is large, so **the roofline of 3.2 and 2.4 ns is still far off.** The 20 to 40% that a byte has gained since `b8d36700` was not traced, beyond the ticket and the 9% that offering and planning posts take among seven validators.

## Over real TCP

`74fa74fa` with the kept changes, and with all of them reverted, in turn on 32 cores. Both networks ran at once.

```
barge bench --wan --validators 20 --followers 20 --reads 1 --max-blobs 256 --saturate --duration 30s --drain 1s --retention 10m
barge bench --tcp --traffic harbor --signed --validators 15 --followers 10 --mbit 250 --largest-payload 4 --block-interval 500ms \
  --max-blobs 1024 --block-bytes 16MiB --duration 20s --warmup 4s --drain 8s --overload --load 13 --seed 1
```

| | Without | With |
|---|---|---|
| Full emulated links: blobs a second | 33.5, 38.8, 38.8 | 37.4, 36.6, 37.6 |
| Bytes received for each | 1.68, 1.65, 1.61 | 1.58, 1.63, 1.62 |
| Harbor over TCP: small posts' p99, s | 1.18, 1.07, 1.25 | 1.09, 1.11, 1.19 |
| Payloads' mean | 2.46, 1.85, 2.16 | 2.31, 2.54, 2.20 |
| The median prevote after the seal, at the p99 | 0.37, 0.33, 0.45 | 0.36, 0.38, 0.36 |
| A validator's ns a byte | 35.5, 27.0, 28.6 | 26.8, 27.6, 28.4 |

The host held back the first and third runs without the changes. So few validators use no Leopard code. The changes were not timed one by one.
