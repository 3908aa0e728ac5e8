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
