# Eager heights outran ev-node's sequencer

- **Bug:** 8255
- **State:** fixed
- **Found by:** a model that read ev-node's source
- **Tests:** `TestAPeriodHasTheBlobsOfItsBlocks`, `TestAPeriodIsReadableOnlyOnceItHasEndedAndASubmitWaitsForThat`, `TestAPeriodOfManyFramesIsWhole`, `TestAProxyGivesTheNodesPeriodsAlsoFromItsArchiveAlone`

**How it showed.** With forced inclusion, ev-node's sequencer takes one height for each of its blocks, and a full node halts if a forced transaction is 50 heights late. A script applied those rules to a real chain, on which others posted three blobs a second. A transaction was overdue after 67 s. ev-node itself was not run.

**Cause.** Celestia's heights were Barge's own, and the eager pace lets other users set their rate.

**Fix.** `/celestia/{namespace}/every/{duration}` has [one height for each period](../celestia.md#heights-that-are-periods), and the manual advises it. The old URL's heights mean what they did.

**Cost.** A Submit waits for the end of its period. A read looks at a few more headers, and at some dozens after a start.

**What is left.** A running rollup cannot change its heights, so it should leave forced inclusion off. No fix is possible at its URL: its full nodes have derived from those heights, and a block's height says nothing of time. A charter cannot change the pace either. ev-node's forced inclusion has still not been run against either URL.
