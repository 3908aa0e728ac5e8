# The routes of records, and the appender

2027-01-10

## The problem

A model that wrote a rollup at `b8d36700` needed its own journal, numbers and reorder buffer, and still could not fail over. Its full node got payloads as masked pieces, and could not read its own proxy's archive. In Python, verifying took byte layouts from eight Go files.

The validators now order records. This entry is about all that lies above them.

## One handler, two hosts

Package `records` has the routes and the stream. A node and a proxy each give it five methods, beside those that the rollups' connectors already use. The tests in package `proxy` play each case at both.

**A stream holds no record in memory.** It encodes each piece as it is read. An event begins with its first byte, so a read that fails sooner leaves the stream whole, and a proxy then tries again. After a later failure the connection is cut, and the listener drops the half event.

**An event's id has its block's hash and the record's number.** The hash finds a rollback. The number lets a listener resume after an idle spell that is longer than the retention, when its last block has expired. The other way was an `id:` line without data for empty blocks. It was not built, since simple parsers take that for an event.

**Outside ordered namespaces a payload's pieces still come as blobs.**

| Option | Result |
|---|---|
| Mark pieces in every namespace | Not built. Repeats are judged by traces, which have no room for the mark. In the commons a proposer could then commit somebody's blob as a piece first, and hide it from the stream |
| Leave out the blobs that a manifest names | Not built. Anybody can write a manifest that names a blob, and a piece can come an hour before its manifest |
| **Give them too, and say so** | Built. Nothing can be hidden |

## Cutting a record

A payload's mask was its SHA-256. Equal bytes under two numbers would then share their pieces, and the later record would expire up to a retry window early. So a record's mask covers its number too. Every host and the client cut alike, so a repeat is known by one commitment, and no piece of it is uploaded again.

A receipt's `expires_at` is that of the oldest piece. A node has an index for that. A proxy and the client look back through up to 256 blocks, and otherwise give the earliest date that is possible. A node reads a record for as long as it has the manifest's block, so that a log expires only from its start.

## Refusals

The client believes most refusals once most nodes give them. That is too weak for `fenced`, on which a sequencer drops blocks, and a signed post could only ever end as pending. So a node's 409 makes the client fetch the positions and, if the number is taken, its section. A block that bears the refusal out ends the call at once. Any other refusal counts as that node's failure.

A path proves no number, so a record's receipt is checked by its namespace's section. All records of one block share that request.

The client signs nothing for an epoch or a number that it does not know to be in range. Otherwise "this epoch was never opened" could come true within the signature's minute.

An opening that a node makes would fence its own twin if the client sent it to two nodes. So the client makes its own, with one nonce, and posts it to `/openings`.

## What is in flight

An appender holds 1,024 records or 64 MiB, and sends only the first three blocks' worth, at most 256. Later ones would wait at the node, and take the share of the one that they wait for. Callers over HTTP keep no such order, so at a node the record that is due has a token's share of its own.

`Append`'s context bounds only its wait for room. If it could cancel a record that has its number, every timeout would leave a gap and stop the stream.

## The proxy's archive

An archived block has no position, since positions are one blob for all namespaces. So the proxy finds a record by bisection, and scans forward from each probe to the next block that has one. It remembers long empty runs, so a search that runs out of time in an idle spell goes on when it is asked again. The nodes are asked after 250 ms, and know at once for the window. A search across an idle spell of millions of blocks has not been timed.

For the Go client the proxy serves those of a node's routes that a stream needs. A second way to read, in the client, would have repeated the rules for orders and charters. Headers, links and testimonies are passed on from the nodes unchecked, since the client checks them. `GetPayload` needs paths, which the archive lacks.

Two proxies that name each other would pass a request around for ever, so a proxy refuses those routes to another. The first try told them by `User-Agent`, and an existing test, whose link drops headers, showed that a reverse proxy could hide that. It is now in the query.

## Found on the way

- A large record behind a gap waited twice, since its manifest is tried beside the pieces and then again. The first answer now stands if it came after the pieces.
- Asking whether a namespace is ordered needed a live node, so the first opening waited for a lagging follower's store. The client now takes the registry that a testified header names.

## Figures

All at `97275a0e`, with every process on the same four cores of a machine whose load was 80 to 170 on 32 cores. The stores were on a RAM disk, with a retention of 10 s. `--wan` has no slow start. So these compare like with like, and do not show what the network can do.

    barge bench --appender --traffic harbor --wan --validators 4 --followers 1 --duration 12s --retention 10s

| 64 of 1 MiB in flight, in turn | MB/s |
|---|---|
| Records of one appender | 35.7, 32.6, 32.7 |
| Plain payloads, in a build that was not kept | 35.7, 37.6, 34.0 |
| Records, with one validator and one follower on loopback | 71.2, which is the chain's limit |

**The target of 50 MB/s was not reached here,** and has not been tried on quiet cores or over real TCP. The follower's pool held 450 of the 576 blobs most of the time, so the records wait for the chain and not for the client. Order costs about 6%: once a late piece kept 52 records back for three blocks.

In those three runs 30 standbys took over. From a new client's first request to its first receipt took 0.79 to 1.03 s, against a target of 2 s. With two followers, the worst of 30 was 1.25 s.

### Harbor as ordered streams

    barge bench --traffic harbor --wan --validators 4 --followers 2 --load 4 --largest-payload 2 --scanners 0 --warmup 4s --duration 25s --seed N

Each seed from 1 to 3 ran with `--signed`, and then with `--ordered`. A run has about 1,000 small posts, 64 batches and 44 payloads, so only the first have a p99.

| Seconds | Plain | Ordered |
|---|---|---|
| Small posts, p99 or the longest | 0.57, 0.56, 0.56 | 0.57, 0.63, 0.58 |
| Batches, the longest | 0.58, 0.54, 0.56 | 0.78, 0.77, 0.77 |
| Payloads, the longest | 0.80, 0.73, 0.77 | 0.73, 0.75, 0.75 |
| A batch's read in another region, the longest | 0.04, 0.03, 0.08 | 0.43, 0.23, 0.24 |

At that commit batches missed the allowance of 0.1 s. As records they are payloads, whose pieces go to one proposer at a time. And a read by number waited for a quorum's word, even if its block came first.

Now a record of up to six pieces travels as one ordinary batch, and a read takes whichever comes first. With seeds 1 and 2, the longest batch took 0.56 and 0.53 s plain, and 0.60 and 0.58 s ordered. Its longest read took 0.04 s.
The ordered run of seed 3 says nothing: its processes were set to idle priority after 11 s, and half of its posts were never saved.

## A removed namespace

Once an ordered namespace is removed, a node refuses its records with 403. A proxy that has been posting there answers the first with 503, and the repeat with 403. That is right: its signature had left, and a refusal must mean that the record is never committed.
