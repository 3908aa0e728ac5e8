# Reads: when a node may say 404, and how fast it serves

**The rule by the clock, which this page chose, has been replaced.** It gave wrong answers after [a pause](bugs/paused-node-denied-a-saved-blob.md) and with [a slow clock](bugs/slow-clock-and-lag-denied-a-saved-blob.md).
The fourth option below is now built, as [inquiries](../docs/reads.md), which have its argument. Requests share one inquiry a second, and validators inquire for followers, which answers both objections to it.

## The problem

A sequencer gets a receipt at one node, and a rollup node reads at another a moment later. op-node takes 404 as "never existed".
So a node that lacks a blob must tell "not yet here" from "not on the chain", though it may be cut off and not know it.

## The options

Only the last was built. The others fail on paper.

| Say 404 when | What is wrong with it |
|---|---|
| the index has no entry | Wrong whenever the reader is quicker than the block |
| the node also believes that it is live | It believes that for some seconds after it is cut off |
| it has also committed one or two more blocks | Those may be old blocks, arriving late |
| a quorum has told it their heights, as in Raft's read index | Right, and needs no clocks. But each miss, which anybody can cause, sends messages to the validators, and followers would need links to them |
| it has committed a block whose time is past the read's arrival plus twice the clock bound | Chosen. It sends nothing, and costs a wait and an assumption about clocks |

## Why the rule holds

Let B be the clock bound. A read arrives at A by the node's clock, and some block h had its receipts issued before that.

1. An honest validator prevoted h as a fresh proposal, before A. It does so only when h's time is at most its own clock plus B.
2. Its clock is at most B ahead of the node's. So h's time is at most A + 2B.
3. Block times increase. So a block with a time past A + 2B is above h, and a node that has committed it has h in its index.

Step 1 needs the bound on *early* headers to be the same in every round, so only the bound on late ones widens. The node reads its tip before
its index, so that the index covers at least that tip. If its clock is more than B slow, a 404 can be wrong, though only at a live node: A is never taken to be before the tip. If it is fast, the node waits longer or says 503.

The same rule guards 410 by hash, since the bytes may have been posted again, and `/receipt`, since they may have a newer one in another namespace.
That makes every receipt take one to two seconds. Answering at once from inside the retry window would be right only for one namespace, and the route
has none. Lists avoid the wait by saying through which height they are complete. An unknown route is 400, because op-node would take a mistyped URL's 404 for lost data.

`TestALaggingNodeNeverDeniesAReceipt` and `TestNotFoundWaitsUntilTheNodeHasAllThatWasCommittedBeforeTheRead` now hold its replacement on a fake clock.

## Speed

The aim is half the rate of `http.FileServer`, without ever serving unchecked bytes. `BenchmarkReads` reads 600 full blobs at random over loopback, with the
client in the same process, on four threads of a machine that was busy with other work. Microseconds a read, three runs each:

| | Barge | FileServer, same run | Rate against it |
|---|---|---|---|
| A new buffer and SHA-256 for each read | 143, 141, 140 | 27, 34, 32 | 0.19 to 0.24 |
| Pooled buffers | 93, 81, 73 | 31, 30, 26 | 0.33 to 0.37 |
| Pooled, and a fingerprint after the first read | 52, 49, 47 | 32, 32, 31 | 0.61 to 0.65 |

SHA-256 of a blob costs nearly as much as all that FileServer and its client do, so no tuning around it reaches the aim. Instead, once a record has
matched its commitment, the store notes a 64-bit keyed hash of both, in a table of 512 KiB. Later reads still read the disk and check every byte, against that.
A cache of the bytes was not tried: 512 KiB would hold four blobs. The first read of a blob, and so a scan of old ones, runs at the middle row's rate and misses the aim.

Against a node in its own process (`go test ./test -run '^$' -bench 'Read$'`), on the same busy machine, the aim is met with little to spare, or not at all:

| Readers | Barge, reads a second | FileServer | Rate against it |
|---|---|---|---|
| 4 | 9,589; 10,880; 9,568 | 23,416; 23,163; 23,163 | 0.41 to 0.47 |
| 8 | 12,376; 12,617; 12,879 | 22,268; 25,068; 21,601 | 0.50 to 0.60 |

Of the server's time in a profile, a quarter writes to the socket, a fifth copies from the file, a sixth is the fingerprint and a tenth opens and closes the file.

The handlers are plain `net/http`. huma supplies the OpenAPI model and derives the schemas from the Go types, but does not route: nearly every body here is raw bytes,
a stream or JSON-RPC, and a post must be authorised and given its memory before its body is read.
