# Payloads of up to 8 MiB

2027-01-05

## The problem

Rollups ask for frames of 1 to 8 MB, and a blob holds 128 KiB. Both rollup protocols refused anything larger, and a batcher with one put in flight could use a sixth of the chain.
Larger blobs would have changed every bound on memory and on a round's time. So a payload is cut into blobs, a manifest ties them together, and consensus knows nothing of it.

## What a manifest says

This was settled by argument. Only the last was built.

| It names each piece by | What is wrong with it |
|---|---|
| its hash, and goes with the last pieces | It is a block faster, and the commitment follows from the bytes. But a faulty proposer can commit it before its pieces. It is then false, and every retry gets that copy for an hour. A later copy would be true, so one commitment has two meanings. A client needs a search that it cannot verify |
| its height, or "in my own block" | The same proposer can split the last batch, so it needs a second manifest as a fallback. A small payload's manifest can still be false at one height and true at another |
| its height, and follows them all | Somebody who foresees the heights can post it first, with the same result |
| its height, with the hash of the last of those blocks | Chosen. No true manifest can be in or before that block, whose hash would depend on it. So all copies in its namespace mean the same, and headers alone prove it true or false |

The price is one more block for every payload, and a commitment that is known only once the pieces are in. A client that timed out posts again; it cannot ask for the receipt.

## Feeding

8 MiB is 64 blobs, and a namespace may have 48 waiting. One `client.Feeder` paces them, in the node and in the Go client. The client cuts for itself and sends only batches.

Three settings were built and run twice each, with the same two seeds: 7 validators and 3 followers with `--wan`, three payloads of 8 MiB in a row, beside 2 blobs a second of ordinary traffic for 70 s.
The six networks ran at once on a busy machine. The losers differ from the winner by one constant each, and were not committed.

| Waiting at once | Batch | A payload takes (s) | Mean | The others' p99 above ideal (s) |
|---|---|---|---|---|
| **2 blocks** | **a third of a block** | 19.1, 17.0, 15.9; 15.1, 16.0, 18.9 | 17.0 | 3.6; 2.6 |
| 2 blocks | a block | 19.2, 18.0, 16.9; 15.1, 19.0, 20.9 | 18.2 | 3.5; 2.7 |
| 4 blocks | a third of a block | 19.5, 16.9, 14.9; 13.4, 16.0, 19.9 | 16.8 | 5.2; 3.7 |

A longer queue gains the payload nothing and costs everybody else. A batch of a whole block cannot share one, which leaves slots empty; six samples only suggest that difference.
**A payload still costs other rollups about 3 s of their p99** in these runs, because a short queue is served oldest first.

On an idle chain all 60 payloads were saved 0.5 to 1.5 s after what their blocks take: [The record of past runs](past-runs.md#payloads).

## Retries

Pieces that are committed keep their receipts, so a retry writes the same manifest and takes no slot. Pieces that repeat are posted once: 8 MiB of zeros takes two slots.
Pieces of different payloads never repeat, since [each is masked](bugs/new-payload-expires-with-a-shared-piece.md) with its payload's hash.

A retry at the end of the retry window commits the older pieces anew and keeps the rest, and so makes a new manifest that is just as true. If the retention is no longer than that window,
the kept pieces can expire before the manifest is committed. The feeder sees that in the receipts and goes round again, at most five times.

## Memory

A blob's memory was pinned once it was handed on, [until a review showed what that allows](bugs.md#copies-of-one-waiting-post-took-all-of-a-nodes-memory-for-posts). Doing the same for payloads would let four of them hold all 32 MiB for most of a minute, and keep every other sender out.
So a payload stays open to eviction and ends with its connection, and its memory is claimed a piece at a time as it arrives. A read holds one piece and takes a turn for each.
Nitro's hex is decoded, and its base64 written, as a stream.

Of 16 uploads of 8 MiB at once to one follower, three were saved and 13 got 429 within 0.1 s. Its peak memory rose from 31 to 120 MB, which is above the 80 MB that a follower aims at.
64 readers at once did not raise it further.

## Wrong guesses

- The feeder at first cancelled the other batches when one was refused. A cancelled batch may have left, so a wrong token sometimes came back as "pending". It now starts no more, and hears those under way out.
- The first test of the straddling retry passed with the second pass removed, because a blob is served for a block or two past its `expires_at`. It now also demands a receipt that has not run out.
- The checker at first judged payloads only in a record with every header. One that begins on a running chain would have failed as unchecked.

## Checking

The checker's *a payload is whole or not at all* cuts for itself and reads no manifest. Chaos posts each payload at two nodes at once, repeats some at the window's end, forges a manifest for each, and reads both until after they expire.
The simulator has no HTTP or goroutines, so it runs the manifest's rules against real stores, but not the feeder or the routes; most of its payloads have one piece.

| Planted | Caught by |
|---|---|
| 17 false answers in a record | `TestEachFalseAnswerAboutAPayloadIsCaught` |
| A manifest counts in any namespace | The simulator, at seed 467 |
| A node gives the manifest's expiry for the payload's | A short `barge chaos`, in all four of its receipts |
| No hanging up after a failed piece; 429 after a piece has left; pinned memory; no second pass | One test of the API each |

## Siblings

Content never decides what is a payload, or a frame that looks like a manifest would come back as other bytes. The one exception is `barge get COMMITMENT`, which has only the hash to go by; `--blob` and `--payload` settle it.
A stranger's copy of a manifest in another namespace is the newest copy of those bytes, so neither the node nor the client starts from a blob's newest receipt.
