# Reading a block of thousands of blobs

2027-01-08

## The problem

A client checked a receipt by fetching its whole block, and a proxy's archive kept every header whole. With 4,096 blobs that is 600 kB of JSON for each post, and the archive of a small rollup would hold everybody's references.
The store also forgets references with the window now, and keeps a trace of 32 bytes.

## One blob: a path

A receipt has the Merkle path to its row's root. A skipped blob has one too, so every verifier checks the skip bit, and derives the index from the position.
The path is in the JSON and in `client.Proven`, and not in `chain.Receipt`, which programs compare with `==`. A client keeps the last 32 brief headers by hash, so the posts of one block share a request and the check of its certificate.

## One namespace: a section

| Option | What is wrong with it |
|---|---|
| A path for each blob | It shows that a blob is there, and not that no other is |
| The traces, which the header commits to anyway | 32 bytes for each of everybody's blobs, in every archive for good |
| Rows sorted by namespace, as a namespaced Merkle tree | A row is dealt before the block is known, and a batch's order would be lost. The proof has a part for each row |
| A second tree, over the namespaces | Chosen. 32 bytes in the header, and two hashes for each namespace |

Each leaf names the next namespace, so one leaf proves an absence, and the tree needs no positions.

In a block of 1,507 blobs, six posts and then a lookup of a receipt, a read by place, two of a payload and a `Follow` together read less than a third of the block's JSON. A test holds them to that.
**What is still in proportion to the block:** a node builds the tree from all of a block's references, once for all readers of its last eight blocks. A reader that scans old blocks makes it do so for each.

Nodes cannot make a section of a block that has expired. To mend a short gap after the window, an archive stores that block's traces in its place, and finds its blobs by their first 20 bytes.
The proxy does not know the heights of a marked manifest's pieces, and needs none to read them. Only when one is missing does it walk back to find which block to fetch again.

## Every way in and out

`BenchmarkWays`, three requests each, with one validator and one follower on four cores of a busy machine. Milliseconds to post and to read, and the follower's CPU time for both:

| Way | 2 KiB | 3 MB | 16 MB | CPU at 16 MB |
|---|---|---|---|---|
| Batch, each blob read by its place in turn | 7; 0.9 | 40; 24 | 149; 106 | 217 |
| Payload | 14; 1.1 | 34; 7 | 210; 34 | 167 |
| Alt-DA | 6; 0.7 | 40; 9 | 197; 34 | 163 |
| Nitro | 5; 0.8 | 46; 12 | 235; 56 | 230 |
| Celestia | 5; 1.0 | 68; 13 | 280; 69 | 380 |
| Alt-DA at the proxy | 7; 1.8 | 68; 14 | 244; 50 | 277 |
| Package `client`, a payload | 22; 2.0 | 41; 15 | 159; 42 | 213 |
| Package `client`, a batch and `Follow` | | 33; 9 | 161; 35 | 180 |
| `barge post` and `get` | 981; 21 | 813; 78 | 728; 159 | 263 |

A batch of 3,000 blobs of 1 kB takes 205 ms, and its list 7 ms.

**The worst is `barge post`, and it is not mended.** Each run needs a testimony, and a node begins one inquiry a second, which bounds what strangers can make all validators sign. So runs in a row take a second each. The wait runs beside the post's own.
Celestia's RPC decodes base64 in JSON, and takes twice the CPU of the others.

These were changed on reading the code, before that table, and were not timed one by one:

- A payload was hashed three times and copied three times as its buffers grew. It is now read into buffers of the right size, masked in place and hashed twice.
- A batch was read from the socket 4 KiB at a time, and searched for repeats in quadratic time. Each post of a token swept all of that token's waiting blobs.
- `Follow` read one blob at a time, which is 1.3 MB/s at a round trip of 100 ms. It and `GetPayload` now widen to 32 while reads are quick. Go's two idle connections for each host became 64.
- A post of more than a blob is refused before it is read if it would leave under an eighth of the memory for posts. Small posts from the same address then neither get 429 nor evict a payload that is nearly saved.
