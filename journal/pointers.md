# What a rollup's pointer means

2027-01-05

## The problem

A pointer holds a height and a hash. The node waited for the height and then looked for the hash anywhere, so that bytes which had been posted again were found.
An independent review made up a pointer, got 404 through Optimism's client, posted the bytes at another height in another namespace, and got them.
A rollup node that asked before and one that asked after would derive different chains. Our tests asked only about bytes that were never posted, and never asked twice.

## The options

Only the last was built.

| A pointer means | What is wrong with it |
|---|---|
| any copy at or below its height | It is stable, but a stranger's post in another namespace can give it a meaning, and finding the copy is a search |
| the blob at its height, served from a later copy once it has expired | The bytes never differ, but a later post turns a refusal into bytes, and a reader cannot tell that from the fault above |
| the blob in the block at its height, in the namespace that is asked | Chosen. The price: posting again does not revive an expired pointer, and a URL with the wrong namespace gets 404 |

Headers are kept for good, so a pointer to nothing stays 404 after the window and does not become 410. That 404 also needs no clock and no wait, unlike [one by hash](reads.md).

## Siblings

Nitro's three methods that read follow pointers through the same function, and had the same fault. Keccak commitments name no height and so could never have one meaning; they were
already refused. A height still to come is 503 until its block decides it, and height 0 is nothing. `GET /v1/blobs/{commitment}` is a search, whose 404 can turn into bytes;
[rollups.md](../docs/rollups.md#what-a-pointer-means) says not to derive a chain from it.

## Naming the block

2027-01-08

A whole OP Stack chain showed what a 404 costs: op-node does not skip the frame, it exits. And true pointers did get 404 ([bug 550](bugs/an-issued-pointer-got-404.md)). Only the last option was built.

| Option | What is wrong with it |
|---|---|
| Ask a quorum before each 404 | It mends the stale follower alone, at a round trip |
| Never say 404, and keep the 42 bytes | The simplest. But a wrong URL looks like an outage for good, and a payload could not be restored |
| Add the era | A retry across an order gets another pointer, and each 404 needs a quorum. We first thought that the era of the block's certificate would do without a longer pointer, but the abandoned side of a fork lies below the order, in the same era |
| Add 4 bytes for the chain and namespace, and 8 of the block's hash | Chosen. A 404 is then a proof from one header, so a node in a stall and a proxy can give it. A false one takes a collision of 64 bits |

The new fields come first, because the black box and a trial shim both read the last 40 bytes. An old pointer cannot show which chain it is from, so its miss is 503.

## The way back

A miss that is not final may later turn into bytes without forking a rollup, since every reader has waited. So a frame that is posted again can serve its old pointer ([bug 551](bugs/a-given-up-frame-could-not-be-restored.md)).
That is allowed only once the chain has had an order, so on any other chain the first rule holds unchanged.

The first version did that after any miss, also for pointers of the old form, and so gave bytes for false pointers ([bug 553](bugs/after-an-order-a-false-pointer-got-bytes.md)).

The second still took any copy for a restoration, so a writer must now name the pointer ([bug 1004](bugs/after-an-order-a-made-up-pointer-gets-bytes.md)).

A blob is found by its hash. A payload is harder: its manifest names blocks, so the new one has another hash.

| Option | What is wrong with it |
|---|---|
| Post the old manifest again | No rollup has it |
| A route that posts a record from old to new | The index finds blobs only by their contents, which the reader does not know |
| A manifest without heights beside each payload | A slot for every frame |
| Put the first piece's commitment into the pointer, and look for a manifest after that piece | Chosen. The piece has the payload's hash XORed into it, so it commits to all of the payload, provided that the reader checks the mask. The search reads one page of the namespace |

With a whole OP Stack chain at 100 kB a second, 28 blocks were given up. Both op-nodes stayed up, and a new verifier stood at block 24 of 131. The 24 lost frames, two of them payloads, were read from an old follower's store and put again.
25 s later the verifier had derived 174 blocks of 182, with the sequencer's hashes.

## Skipping, and falling back

Nitro could skip a false certificate, if Barge said `certificate validation failed`. One proposal was to say it when the URL pins the genesis. Rejected: two nodes on either side of an order would disagree,
and that forks the rollup. It needs a certificate whose own bytes decide. A proxy repeats the refusals of nodes that may lie, so the phrase is also removed from every error.

op-batcher made 13,887 failed puts in 30 s without a quorum. Holding each 503 for a second would break the promise that a node refuses at once, on which a client's failover rests. So only a proxy holds it. A loop of puts through one made 6 in such an outage.
A proxy also says 504 for a put, because Celo's batcher, by its source, takes 503 as the order to pay for Ethereum.
