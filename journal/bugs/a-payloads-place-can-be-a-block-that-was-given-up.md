# A payload's place can be a block that was given up

- **Bug:** 5015
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAPayloadsPlaceIsNoBlockThatWasGivenUp`, `TestOnlyAStaleReadGivesABlockThatWasGivenUp`, `TestWithoutAQuorumsWordANodeAnswersOnlyByHashOrIfAsked`, `TestAnOpenStreamHoldsItsEventsBackWithoutAQuorumsWord`, `TestACacheKeepsAnAnswerByHeightNoLongerThanTheQuorumsWord`, `TestTheWordDatesFromWhenTheQuorumWasAsked`, `TestNeitherAPauseNorARestartProlongsAQuorumsWord`, `TestACutOffHostTakesNoCertificateOfABlockThatWasGivenUp`, `TestACutOffProxyServesNoCelestiaHeightThatWasGivenUp`

**How it showed.** A client reaches only nodes that have missed an order. `GetPayload` returns the right bytes, with the receipt of a block that the order gave up. Such nodes also serve those blocks over plain HTTP, and to a client that allows stale reads.

**Cause.** A read by commitment asks for no testimony, so that it works without a quorum. A node that is cut off cannot know of the order.

**Fix.** `GetPayload` gives a height and a date of expiry only if a testimony covers the block, or stale reads are allowed. Otherwise it returns the bytes with zeros there.
A first version waited 3 s for the testimony in a stall too, which `TestInAStallAReadByCommitmentNeedsNoQuorum` caught. It now stops once its node says that it is stalled.

A stale read also goes by a signed order that any of its nodes shows, before the new era has a block ([bug 7100](a-proxy-served-given-up-batches-though-its-nodes-had-the-order.md)).

**A wrong guess.** We first held that plain HTTP had no fix. A node or a proxy that hears nobody sees the same whether the others are down or have obeyed an order, and W4 and X1 had it serve in the first history.
But a refusal is right in both. So the promises changed, and serving is now what the caller must ask for.

**The fix at nodes and proxies.** Validators sign nothing for 15 s after an order. So a read-index request that was begun in the last 15 s, and has succeeded, shows that no height has another block yet.
A node needs one for every answer that names no hash, and a proxy needs its client's testimony. `stale=true` waives that. One function, `mayAnswer`, now decides for all of the API's routes.

| Trap | What is done |
|---|---|
| A liar keeps a node "live" for 20 s, or feeds it old blocks for longer | The state counts for nothing. The latest block, the charter and a repeated post's receipt need the word too |
| A process is paused between the question and the answer | The word dates from the question |
| The machine is suspended, and the monotonic clock with it | The word ends by whichever clock is further, and so does a client's testimony (`TestATestimonyAgesWhileTheMachineIsSuspended`) |
| A stream was opened before the cut | Each event needs the word. The stream waits, and does not end |
| A cache keeps the answer for 15 s more | `max-age` is what is left of the word |
| Nitro's attested certificate names its block by hash | It needs the word all the same, since an order makes it invalid |

**When to ask the quorum.**

| Option | Verdict |
|---|---|
| For every read | Each would wait for a round trip, and for up to a second at the follower and another at its gateway |
| In the background, at every node | No read waits. But 400 followers would have each of 120 validators begin a request a second, which is 119 signatures to make and as many to check, whether or not anybody reads. Reckoned, not built |
| Take a new commit as the word | Free, but only a clock could tell it from one that a liar has held back |
| When a read finds the word 7.5 s old | Chosen. An idle node asks nothing. In `TestOnlyReadsHaveTheWordRenewedAndABusyReaderWaitsOnce`, 600 reads in a minute cause at most nine requests, and only the first read waits |

Any other successful read-index request of the API renews the word too. The Go client sends `stale=true` always, since it has its own testimony.

**Cost.**

- Without a quorum, and at a node that is more than a few seconds of sync behind, reads by height get 503. That includes old heights, since an order can go back to any. An ev-node, or a Nitro node with attested certificates, then syncs only with `stale=true` in its URL. [Bug 2610](celestia-reads-fail-with-the-nodes-down.md) is back for those without it.
- At an idle node this begins with the outage, and at a busy one 7.5 to 15 s later.
- The first read by height after a pause waits for a read-index request. So does the first repeated post, and a client that has no fresh testimony.
- Go clients and proxies of earlier releases lose their stale reads.

**What stays.** `/v1/status` shows the node's own tip, and `copy=any` gives any receipt, as its description says.
A virtual machine that is paused with both of its clocks keeps its word for the rest of the 15 s.
