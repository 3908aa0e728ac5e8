# More validators: how far all-to-all votes go

Every validator sends both of its votes to every other, and checks every vote that it gets. That is the fewest hops and
the least code, and its cost grows with the number of validators. We had machines for 120, and wanted to know where it
stops being right. **Everything here is simulated.**

## Method

```sh
go test ./internal/lab/sim -run '^$' -bench Validators -benchtime 1x -timeout 0                 # on Linux; 20 minutes, over 8 GB
go test ./internal/lab/sim -run '^$' -bench Validators -benchtime 1x -timeout 0 -slowdown 2.5
```

The real replica, codec, store and log run in simulated time, evenly over the five regions. Each validator has 100 Mbit/s each way
and one core, which is busy for as long as the code really took. All sizes get the same 20 s of Tidewater traffic: 72 posts, 21 blocks.

Sockets are an **estimate**: 23 µs at each end of a message, from [transport.md](transport.md), which measured votes on
loopback. There are no followers, reads, loss, slow start, acknowledgements or waits for a disk, and most garbage collection is not counted.
So the model gives 31 ms a block at 120 validators, where a validator on a one-core VM really used about 80.
The second command makes every core 2.5 times slower, to match that. It is one factor, fitted at one size.

## Results

At `1a020b7`, on a shared machine. Costs are the mean for one validator and one block.

| Validators | 30 | 120 | 250 | 500 |
|---|---|---|---|---|
| CPU to take in votes, ms | 2.2 | 9.6 | 24.3 | 49.5 |
| to take in shards | 2.0 | 1.9 | 2.5 | 2.6 |
| for the rest of the replica | 2.3 | 4.2 | 8.8 | 15.1 |
| for sockets, estimated | 6.7 | 15.1 | 27.1 | 50.1 |
| **CPU in all, ms** | **13** | **31** | **63** | **117** |
| Messages sent: votes / shards / others | 58 / 80 / 9 | 238 / 82 / 9 | 498 / 82 / 9 | 998 / 82 / 9 |
| kB sent, with headers: votes / shards | 11 / 904 | 46 / 928 | 96 / 932 | 193 / 934 |
| Seal to commit p50 / p99, ms | 227 / 267 | 237 / 302 | 243 / 280 | 258 / 299 |
| Wait p50 / worst, s | 0.92 / 1.77 | 0.92 / 1.81 | 0.95 / 1.81 | 0.93 / 1.85 |
| *With slower cores:* CPU in all, ms (2.5 times the above) | 33 | 77 | 157 | 293 |
| Seal to commit p50 / p99, ms | 231 / 271 | 248 / 303 | 269 / 305 | 342 / 405 |
| Wait p50 / worst, s | 0.92 / 1.77 | 0.93 / 1.82 | 0.96 / 1.83 | 1.02 / 1.93 |

![Simulated CPU and seal to commit against the number of validators](plots/validators.svg)

An earlier run of both commands, before a change to the choice of relays, agreed within 20% on the measured CPU, and within 9 ms on
every median. Each size draws other proposers, and with 21 blocks that moves a p99 more than the size does. The model is optimistic:
on real machines, with followers, the median from seal to commit at 120 was about 280 ms ([stream.md](stream.md)).

- **Blobs cost the same at every size.** A validator gets 24 shards of each, however many validators there are. In a region
  of 100 only some relay a given blob, but each of those sends to 99, which takes its link for 90 ms.
- **Votes are a cost in CPU, not in traffic.** At 500 they are a sixth of the bytes and, with their sockets, four fifths of the CPU.
- **No round failed.** Only at 500 with slower cores did anybody ask for anything: 11 blobs were pulled and 2 requests for help answered.

250 and 500 also get over faults. `TestManyValidatorsGetOverFaults` cuts the proposer's power, wipes a disk and splits the network
in halves, with every message through the codec and the promises checked. It runs 250 under the tag `long`, and passed by hand with `-validators 500`.
No limit had to change. Neither size has run on real sockets.

## When to aggregate

**All-to-all is right up to about 250 validators. Past about 350 on one core like our VMs', votes should be aggregated.**
That is where the slower line crosses our target of 300 ms from seal to commit; add the 35 ms by which the model is low at 120, and it
crosses at 250. The core is not full even at 500, but votes come in two
bursts, and the time to send and check them is on the critical path twice: it adds 21 ms from 120 to 250, and 73 more to 500.
Certificates grow too, from 5 KB at 120 to 21 KB at 500, for every follower to check and to keep.

We built none of the remedies, so this order is reasoned, not measured:

1. **A second core, and checking votes off the loop or in batches.** No change to the protocol. The faster line suggests that this alone would carry 500.
2. **Bundle votes by region,** as shards are relayed. That removes most messages, which cost as much as the signatures, for two short hops a step.
3. **Aggregate signatures** (BLS), which alone makes checking and certificates nearly constant. It needs other keys, and slower cryptography for each single vote.

The last two put a relay between a vote and its quorum, and so need a fallback for one that is dead or lies. At 120 the most that they
could win in the model is the 25 ms above the 223 that the distances alone take.
