# A manifest that travels with its pieces

2027-01-08

## The problem

A manifest named its pieces' heights ([payloads.md](payloads.md)), so it could be written only once they were committed. That cost every payload a block: an OP batcher, which has one put in flight, got 384 kB/s of 786.
A model of 30 MB/s with payloads of 1 to 16 MiB put their p99 at 2.6 s with that block, and 1.9 s without.

## Who decides that a manifest is true

| Option | What is wrong with it |
|---|---|
| A payload is saved once all its pieces are committed, in any order, within a minute of the manifest | The model's choice. A pointer's answer then changes from "not yet" to the bytes, and a reader needs a search that it cannot verify |
| Validators check any blob that decodes as a manifest | No mark, and no change to what a repeat is. But a frame that happens to be a false manifest could never be posted |
| Validators check a blob that its post has marked, and a plain copy is a repeat of it | Anybody in the commons could commit the plain copy first, and hold the payload up for an hour |
| The same, and the mark is part of a blob's identity | Chosen. The mark is the top bit of the size, so no older encoding changes. One path then proves a whole payload |

## Which copies of its pieces it means

Any copy has the same bytes, so we first took the newest. But then a stranger's post brings back an expired payload, which a test forbids. A manifest therefore means the last copies at or below its own height.

That leaves a retry that comes when the first piece has left the retry window and the manifest has not. The piece is committed anew, and the manifest is a repeat that means the old copy. Waiting could take an hour.
So the feeder posts a second manifest, whose *salt* comes from the hash of the last piece's block. It was that block's height at first, which [a stranger could foresee](bugs/a-stranger-could-foresee-a-manifests-salt.md).
**The price:** once the first manifest has left the window too, a further retry commits it again, and gets the first commitment in place of the second. Both are true. Avoiding that needs a lookup that a client cannot verify.

A piece can also leave the window between its repeat and the check of the manifest. The feeder waits for the manifest only until the oldest piece must have left, and for 45 s at most, and then posts the pieces again.

## Waiting without a deadlock

A manifest that waits holds room that its pieces may need. With a token's share of one blob that is a deadlock. So manifests have a share of their own at the API, and room of their own in the pool.
The manifest follows the last batch by 10 ms, and not at all while a batch is being refused. Otherwise a full queue would take the manifest, and turn an immediate 429 into a 503 after 30 s.

## Figures

8 MiB on a rested eager chain of six blobs a block: `barge bench --payloads 3 --validators 7 --followers 2 --wan`. The three networks ran at once, on four busy cores. With the manifest in a block of its own, an earlier trial had 5.1 to 5.8 s.

| Blocks' worth waiting at once | Seconds |
|---|---|
| **2** | 4.55, 4.13, 4.09 |
| 3 | 4.27, 4.18, 4.31 |
| 5 | 4.24, 4.42, 4.24 |

A longer queue still gains nothing: eleven blocks take 0.38 s each. Back to back, with no schedule saved up, it takes 9.8 to 10.7 s.

A whole OP chain at the eager pace, with frames of 786,432 bytes, four to a channel, and no throttle (`OP_RATE=660`, one run of a minute): of 667 kB/s it derived 735 in the last 40 s, and ended 3.0 MB behind.
The 384 kB/s were at the steady pace, so this gain is the manifest's and the pace's together.

## Wrong guesses

- The first feeder went round without end for a payload that takes longer than the retry window, as 16 MiB do on a test chain that keeps blobs for 20 s. Every pass now counts.
- After an order it waited 45 s for a manifest whose pieces had been given up. It now looks at the era while it waits.
- For some minutes the nodes looked repeats up without the mark, so a retry committed its manifest twice. The API's tests have a chain of their own and passed. The test with Optimism's client caught it.
- A feeder without a namespace still writes the older format, and gave a receipt for more than the 8 MiB which that can name. Nobody could read the payload. It now refuses.
- Celestia's readers pass over a payload whose pieces are older than half the retention. Validators allow a retry window, which is more only on a chain that keeps blobs for under two hours. There the reader walks back through the namespace's blocks.
