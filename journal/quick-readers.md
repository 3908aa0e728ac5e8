# Quick readers: the pace of the read index, and Follow

## The problem

A program that times every interface, now `bench/interfaces`, showed two gaps far larger than the rest. A receipt's lookup, a 404, `barge post` and
a Nitro store each took a second on loopback, since a node began one read-index request a second. And `Follow` waited a round trip for each block,
read small blobs singly, and downloaded a certificate for every block.

## The read index

A request costs every validator a signature, and strangers can cause one at every node. The peers' budgets are the tighter limit: a request
is priced at 105 µs, a validator is guaranteed 6,000 µs a second divided by the number that may lie, and a gateway's followers share 8,000.
A peer that overdraws is not read, and its votes or posts wait too.

| Option | Verdict |
|---|---|
| A shorter period for all | On paper only. At 40 a second among 120, strangers would make each validator sign 4,800 times a second |
| A burst, and then one a second | On paper only. A long row is as slow as before |
| Reuse a recent answer | Wrong: a 404 needs a word from after the question |
| A burst of five, and a period of 26 ms for each validator that may lie, up to 1 s | Chosen. Requests take two thirds of a peer's guarantee at any size, as they did among 120 |

Three rules keep the cost bounded.

- A request begins early only once the last has ended. So in a stall, or without a quorum, a node asks once a second as before.
- A gateway's request costs 26 ms for each follower that it serves, up to 1 s. So its followers together ask 38 times a second, or once a second each.
- A follower asks a gateway again only once that has answered, or after a second. Otherwise one quick gateway would have it flood the others.

The node also gathered clients for 20 ms before each request. It now waits only if it has gathered within the last 10 ms.

**What it costs.** A flooded network of four signs up to 154 heads a second at each validator, where it signed 4, and 120 validators sign 120 each.
With a remote signer those are calls on the node's loop, of which those that wait share one. Among 120 validators, the sixth lookup in a row still waits up to a second.

## Follow

- **Reading ahead.** Up to 64 reads are under way, across the ends of blocks. A blob is checked again when it is yielded, since the operator may have given its block up meanwhile.
  That check needs no second download.
- **Small blobs together,** by the route that the archive already used. A draft called `GetSeveral`, which asks for ever once the height has another block. Follow's own attempt ends with `ErrGivenUp`.
- **Pages.** A reader that is over 16 blocks behind takes up to 256 brief headers and sections in binary, and the last block as usual. That block goes through the
  same checks as any other, and the rest are proved by their hashes, as a block with a lost certificate already was. A page that fails, also at a node without the route, leaves the reader with the events.

`Blocks` and `Sections` take no pages. They hand each block's own certificate to the caller, who may store it or pass it on. A reader at the tip also gets one certificate a block.

## Measurements

`go run ./bench/interfaces`, with four validators, a follower and the reader on three cores, a RAM disk and no limit on reads. The machine's load was 150 to 370
on 32 cores, so the baseline's copy ranged from 176 to 515 MB/s. Each figure is one run, and the old runs had the busier minutes. Trust only the large ratios.

| | `b8d36700` | After the read index and Follow | Target |
|---|---|---|---|
| A receipt's lookup; a 404, in a row | 1,002; 1,004 ms | 26; 26 ms | 50 ms |
| `barge post`, after a pause; in a row | 893 ms; not run | 52; 72 ms, of which 19 start the process | 50 ms |
| A Nitro store, after a pause; in a row | not run | 30; 64 ms | 50 ms |
| `Follow` 50 ms away, 3 blobs a block | 17 blocks/s | 971 blocks/s | 500 |
| The same, 1,000 blobs of 2 KiB a block | 0.9 MB/s | 23 MB/s | 40 |

The first three rows are the read index's gain alone, and the last two Follow's. The posts miss their target here, where a plain post took 8 to 53 ms.
Whether they do on a quiet machine is not measured.

Each of Follow's changes by itself, from the tests in `client/following_test.go`, which run in virtual time:

| Without | Then | With it |
|---|---|---|
| Reading ahead | 20 blocks a second, 50 ms away | Over 500 |
| Pages | 12,785 bytes a block among 120 validators | 794 bytes, with one small blob in each block. Each row of a header and each level of its namespaces' tree adds to that |

Pages are not needed for 500 blocks a second, if time at the processor is left out.

**The next gap was in the node.** Follow read only 33 MB/s of small blobs on loopback too, so distance was not the limit. For each of a read's 64 blobs,
the node located the whole row again and opened its file. [A patch](unlanded/several-blobs.patch) against `d8943ae7` does that once. It has yet to be carried over to the split store and to early receipts. In a store with 1,000 blobs of 2 KiB a block, a blob took
259, 36 and 32 µs of processor time singly, the first run with cold caches, and 8.6, 5.3 and 4.5 µs together. A caller's default limit is half a core, so 32 µs
held it to 32 MB/s. Follow's rate with it is not measured.

The proxy's archive is the slowest reader that is left, at 7 MB/s of small blobs from 50 ms away, before it packed its blobs.
