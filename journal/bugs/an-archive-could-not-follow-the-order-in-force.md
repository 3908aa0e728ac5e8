# An archive could not be rewound by the order in force

- **Bug:** 4404
- **State:** fixed
- **Found by:** a model that tested the fixes of orders
- **Tests:** `TestARewindToANamedBlockGivesUpBlocksFromAfterTheDraft`

**How it showed.** The abandoned branch grew for 15 s after the draft. Once the chain ran under the order, `barge rewind` refused that branch's archive with any flags. It advised a new order, which would have rolled a healthy chain back.

**Cause.** The guard of [2505](a-corrected-order-lost-to-the-one-it-corrected.md) assumed that the order could still be withdrawn. A stopped node cannot know that.

**Fix.** `--to`, with which the operator names the last block to keep, passes the guard. The refusal, also at a node's start, says what to do in either case. The blobs are saved as in any rewind.

**Cost.** A rewind that needs `--to` for a deep split is not guarded.
