# Connectors, and Celestia's RPC

2027-01-08

## One interface

Alt-DA and Nitro were methods of the node's server, and a proxy needed them too. They now stand on `connector.Backend`, whose six methods post a frame and read headers and blobs.
The first sketch had the backend resolve a pointer. That would have put the rule for 404 in two places, so the backend only hands out verified facts, and its own "not found" counts as "unavailable".
The node's tests of limits and access passed unchanged.

## The problem

ev-node speaks only Celestia's JSON-RPC. By its source (v1.2.3, and the head at `ee4b8c8af`) it calls `blob.Submit`, `blob.GetAll`, `header.NetworkHead` and `header.GetByHeight`, and `blob.Get` for a debugging page.
`blob.Subscribe` needs a WebSocket, and it polls without one. The proof methods are behind `VerifyBatch`, which nothing calls.

## How a Submit is stored

A trial shim tried both ways with ev-node, on four validators and two followers.

| Option | Result |
|---|---|
| A Barge blob for each Celestia blob | Six to a call, and ev-node submits a header for each of its blocks. The full node reached block 15 of 597. A transaction of 200 kB ended the sequencer |
| One blob or payload for each call | Chosen. The full node kept up |

The shim gave each Celestia namespace its own in Barge. Here they share the one in the URL, so a rollup registers one name and one share. The price is that a reader of one reads the others' frames too.

A reader must tell packs from pieces and manifests. It reads only blobs of a manifest's size as manifests, and passes over full blobs unread, because a pack of just that size gets one more byte.
Lists mark manifests by the same test, for shims in other languages. That is a list beside the receipts, since clients compare receipts whole.

Any writer can post any bytes, and an error would stop every reader at that height for good. So a frame means the blobs before its first malformed one. Each blob's label comes before its data and the frame's size is known, so that takes one pass and holds no data.
That overlooked manifests of expired pieces ([bug 554](bugs/a-manifest-of-expired-pieces-stopped-celestia-readers.md)).

## What was left out, and wrong guesses

- **Decoding a Submit as it arrives,** as Nitro's hex is. An encoder that sorts its keys sends `data` before `namespace`, and the pack needs them the other way round. So the body is held, and the node charges its sender for it while it arrives.
- **Celestia's share commitment.** It would add its Merkle libraries to the node, and a writer could still post a pack with a false one. The writer's is kept as a label. `blob.Get` has since come to compute it, to choose among blobs with one label ([bug 7263](bugs/celestias-get-served-another-writers-blob.md)).
- **The height inside `header`.** The shim sent a number. ev-node v1.0.0-rc.5 wants a string there and v1.2.3 a number, and neither uses it.
- **Waiting for the next block,** as reads by height do. ev-node learns that it has caught up only from `given height is from the future`, so that comes at once.
- **ev-node's own client in CI.** Its module could not be had as a dependency, so the test uses `go-jsonrpc`, on which that client is built.

## Heights that are periods

With forced inclusion, ev-node's sequencer takes one height for each of its blocks, and eager blocks come faster ([bug 8255](bugs/eager-heights-outran-ev-nodes-sequencer.md)). So a URL can ask for one height for each period. Every host must derive the same ones from headers alone.

| A period is of | Result |
|---|---|
| A number of blocks | Other users would still set the rate, and an idle chain would take that many intervals for a height |
| Dates | They can go back, so a height that has been read could gain blobs |
| Elapsed time | An outage adds up to an hour at once. At 2 s that is 1,800 empty heights, and a forced transaction is due in 50 |
| Uptime | Chosen. An outage adds one interval, much as a halt of Celestia adds no heights |

These were reasoned, and only the last was built. Its price is that heights stand still while the uptime is paused, after receipts with false dates. The operator can end that pause, and nothing is lost meanwhile.

No index maps uptime to heights, so a host searches the headers. It remembers the last 64 ends that it has found, only as places to begin, and checks by hashes that a period's blocks lie on one branch.
A Submit waits for its period to end, because ev-node's full nodes are told that height at once. That adds half a period and up to a block on average.

## Measured

One run each, on three shared cores, with four validators and two followers.

ev-node v1.2.3's `testapp` ran unpatched, with a registered namespace and a token. A full node without peers followed through another follower: 382 of 399 blocks when healthy, and 1,634 of 1,666 at the end.
In between came a transaction of 200 kB, the loss of a validator, 30 s without a quorum, and the death of all six nodes. The signed headers matched at each of six checks.
Through a proxy the full node had 464 of 502 blocks while one of its two nodes was frozen, and 1,149 of 1,174 after 40 s without a quorum.

| Bytes | `blob.Submit` | Alt-DA put | `blob.GetAll` | Alt-DA get |
|---|---|---|---|---|
| 1,000 | 0.4 s | 1.2 s | 1.3 ms | 1.1 ms |
| 786,000 | 1.4 s | 2.0 s | 2.9 ms | 2.4 ms |
| 8,000,000 | 12.0 s | 12.0 s | 22 ms | 15 ms |

Posts wait for blocks, and differ only by where in the second they began. Reads are the median of three.
