# Resume refused the last receipt after a power cut, and advised a rollback

- **Bug:** 10301
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestSomeStoreHasTheBlockOfEveryReceipt`, `TestNoReceiptIsGivenBeforeSomeNodeHasCommittedItsBlock`, `TestAWaitNamesTheLockedBlockAndCommitsThatOne`, `TestResumeTakesAReceiptAboveTheTipOnlyByTheHashOfTheLock`, `TestAnOrderNamesTheLockedBlockThatItGivesUp`

**How it showed.** All nodes lost power just after a follower had given a receipt for block H, and one validator stayed down. Every store ended at H - 1. `barge resume --height H` refused, and named "Giving up blocks", whose steps lost the blob. Without the flag the same block was committed again.

**Cause.** A follower answered from the certificate alone, so a receipt could rest on locks and staged rows. The commands looked only at stores.

**Fix.** A follower's head moves to a block only once a peer's heartbeat says that it has committed that height, or a later block is certified. That store may stay down, and a liar may say so early. So a wait also shows the hash of the latest lock above the tip, and `barge resume` takes a receipt there if `--hash` is that hash. With the height alone it asks for the hash, and advises no rollback. `barge order` and `barge recover` name a locked block that they give up, or may.

**Wrong guess.** We meant to hold the certificate back in `early.Server`. But it also reaches a follower in its upstream's feed, in a greeting and in a sync reply, and each of those moved the head. Holding the feed back would delay every follower's block. The one check at the follower covers them all, and the certificate is verified while the gateway writes.

**Cost.** The median wait for a receipt, in the simulator's four validators at the eager pace, with 20 posts for each figure:

| An fsync takes | A prompt follower, before and after | One whose blocks come 3 s late |
|---|---|---|
| 1 ms | 233 and 233 ms | 283 and 290 ms |
| 8 ms | 347 and 347 ms | 364 and 416 ms |
| 30 ms | 557 and 569 ms | 634 and 689 ms |

A follower whose peers all lag too waits for the next certificate, which is one block more. That and real networks were not measured. Where fsyncs take no time, `TestTheWaitInFiveRegions` has the very figures that it had.

That test first seemed to show a cost of 23 ms. A prompt follower now often answers from its own commit, and the simulator's client read a blob back only after an early receipt. So its load had changed. It now reads after each new receipt of a follower. Sending the heartbeat before the next height's work gained 27 ms in one of the six figures above and at most 5 ms in the others, so we left that out.
