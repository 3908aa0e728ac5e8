# The proxy: a rollup without a node

## The problem

A trial with a whole OP Stack chain showed what a rollup had to run: a follower, with the operator's ticket and 1.5 TB, because no rollup checks bytes against its pointer.
That follower was a single point of failure. Frozen, it hung the batcher's put for the whole 100 s of the trial, and with `--altda.get-timeout=30s` the sequencer made one block in that time.
In 30 s without a quorum the batcher made 13,887 failed puts. And to sync from its genesis, a rollup had to archive every other rollup's data too, up to 25 TB a year.

Package `client` already verified and moved among nodes. So the proxy is that client behind the node's own connectors, and the new part is the archive.

## What the archive stores

| Option | Verdict |
|---|---|
| Frames by their pointers, as a cache of what passed through | It has no proof, misses what other proxies posted, and cannot know that it has a gap |
| Each block with blobs of the namespace as one object, with its certificate | One put a block, but an object can be a whole block in memory, and a certificate of 81 signatures is 5 kB a block. It cannot prove that an expired height was empty, which a reader by height needs |
| **Each blob by its hash, and every header in segments of 32 with one certificate** | Chosen, and [packed later](packs.md). The certificate is 160 bytes a block. A repeat costs nothing, two branches cannot collide, `sha256sum` checks a file, and copying files merges two archives. It costs a put for each blob |
| An embedded database | It does not go in a bucket, and a running one cannot be copied with ordinary tools |

Only the third was built. A segment is a set of headers and the certificates of its childless ones. That one rule covers appending, filling a gap inside a segment, and a second branch, where a first sketch with runs of heights needed a case for each.

No read consults the progress, so a wrong or lost `progress.json` costs a false report and never a wrong answer. It has a checksum, and is rebuilt by checking every object.
A false report turned out to cost data too, since nothing fetches a hole that is not known. So [each start now checks it](bugs/a-live-backup-of-an-archive-had-a-hidden-hole.md).

## Following without getting stuck

The obvious follower resumes after its last height. It has a trap: the client believes "expired" only once every node that may be an archive has said so, and a dead node may be one.
A proxy that came back after the window, with one dead node in its list, would wait at its next block for ever while newer blobs expired.

So the follower always starts at the latest block, and every failure of any kind becomes a gap. Other workers fill gaps, each attempt with a time limit, starting where each node claims that its blocks do.
The same path serves a first start, a restart, an outage of the store, damage that a read finds, and nodes that falsely say "expired". `TestADeadNodeDoesNotHoldAnArchiveAtAnExpiredBlock` has the trap.

At first one flipped bit in an expired segment cost up to 32 heights whose blobs were whole. Nodes keep headers for good, so the headers of a short gap are now fetched again and proved by the block above.
A long gap is left alone: its certificates have expired, so each segment would have to carry every header up to the next certificate.

## Blocks that are given up

Deleting them would be simplest, but they may be the last copy of frames whose pointers are on Ethereum for good. They stay, and their pointers are still served: a pointer names its block by hash, so that takes no fresh word.
A read by height must give the present branch. A first draft trusted the progress for that, which says in which era its heights were checked. That was wrong: with one damaged certificate, the old branch's header is the only one left at a height that counts as complete.
Now a header from before the last order is proved by the client, through the nodes' headers. That costs 32 bytes of memory for each height back, once after each start, and only for readers by height.
The first version asked that only of the latest era's header at a height. A review showed that a fork has two in one era, and that a second order can go back to the first branch. Each is now tried.

## Reads

The archive is asked first for a height that it holds, and the nodes for any other. The other is asked too after 250 ms. An attempt outlives its caller, because op-node's timeout of 1 s is shorter than a move to another node, and a cancelled move would be made again by every read.
A payload is read whole before its first byte is sent. That costs memory, and turns a damaged piece into a 503 instead of a broken connection.

## The S3 library

minio-go was chosen over the AWS SDK because it is one module made for any S3-compatible server. Its reader of credential files can run a program or call a sign-on portal, and without a region it asks the server for one.
So the proxy reads static keys itself, always sets a region, and has no default endpoint. The price is that it cannot use an instance's role.
The test against SeaweedFS found one thing that a stub would not have: given a marker outside the prefix, it lists other folders too.

## Figures

At `07fc5b8b`, on three shared cores, in three runs each. [The last section](#every-run) has the commands.

| Load | Puts | Peak memory | With Go's default collector, one run |
|---|---|---|---|
| 6 blobs a block, frames of 128 KiB | 0.79 to 0.80 MB/s | 51 to 52 MB | 50 MB |
| 6 blobs a block, payloads of 8 MiB | 0.74 MB/s | 75 to 76 MB | 92 MB |
| 240 blobs a block, payloads of 8 MiB | 20.1 to 23.4 MB/s | 392 to 408 MB | 578 MB |

The node's tuning of the collector, used as it is, gave that saving. At 240 blobs it cost about a tenth more processor time in the folder's case (19 s against 21 to 23 s) and two fifths more in the bucket's (14 s against 20 to 22 s).
That chain could carry 31 MB/s. We think that the rest is lost to packing, since a payload's 64 pieces travel as one batch and only three of those fit a block, which gives 25 MB/s. That was not shown.

A frozen first node cost a put 2.3 s at most and a get 1.3 s, and a dead one nothing that we could measure.

## A whole OP Stack chain

`test/opstack` reads its flags from the guide, since the guide once recommended a frame size that stopped a real chain. Each step waits for a transaction that was sent after the fault began, so it needs no sleep but the outage's own.
Its first version relied on the outage's backlog to make a frame larger than a blob, and got just one, so the load now has bursts. Six runs with those, three at a time on three cores, took 97 to 110 s.
In 15 s without a quorum the sequencer made 15 blocks and 2 puts failed, against 13,887 in 30 s at a node.

One module can hold only one release of Optimism, and v1.19.6 lacks a generated file that op-node needs. So the batcher is v1.19.0 too, and `test/rollups` keeps the later release's client.

## Every run

At `07fc5b8b`, on three cores of an AMD EPYC that also ran the nodes and SeaweedFS, over loopback, with a block a second. Each figure is given for three runs.

```sh
go test -tags long ./test -run '^$' -bench ProxyLoad -benchtime 1x
go test -tags long ./test -run '^$' -bench ProxyFailover -benchtime 7x
```

For 30 s, frames are put as fast as the chain takes them, and read back. Then the nodes are killed, and one reader gets them all from the archive. The chain has one validator and one follower.

| Blobs a block | Frames | Archive | Puts, MB/s | From the archive, MB/s | Peak memory, MB |
|---|---|---|---|---|---|
| 6 | 128 KiB | Folder | 0.79, 0.80, 0.80 | 55, 56, 77 | 51, 51, 52 |
| 6 | 128 KiB | Bucket | 0.81, 0.81, 0.81 | 29, 29, 41 | 56, 57, 57 |
| 6 | 8 MiB | Folder | 0.74, 0.74, 0.74 | 142, 176, 228 | 75, 75, 76 |
| 240 | 8 MiB | Folder | 20.1, 22.8, 23.4 | 229, 241, 263 | 392, 396, 408 |
| 240 | 8 MiB | Bucket | 22.7, 23.0, 23.4 | 118, 139, 159 | 380, 384, 390 |

With `-bench ProxyHarbor`, on four cores and an eager chain of 64 MiB blocks, it carried 20 MB/s in frames of 1 to 16 MiB. It took 91 to 93 MB and half a core, and the slowest put 0.35 to 0.44 s.

The archive had caught up at most 1.0 s after the last put. The slowest of seven requests just after the proxy's first node fails, with four validators and three followers:

| The node is | A put, s | A get that is not yet archived, s |
|---|---|---|
| Healthy | 0.72, 0.72, 0.93 | 0.01, 0.02, 0.02 |
| Dead | 0.74, 0.74, 0.75 | 0.02, 0.03, 0.04 |
| Frozen | 2.26, 2.30, 2.31 | 1.31, 1.31, 1.31 |
