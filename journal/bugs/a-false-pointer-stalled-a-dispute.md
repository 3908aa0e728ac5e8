# A false pointer stalled a Nitro dispute

- **Bug:** 1101
- **State:** fixed
- **Found by:** a reading of the attestations against their design
- **Tests:** `TestABatchPosterCannotMakeADisputeThatNobodyCanSettle`

**How it showed.** A batch poster published 42 made-up bytes in the form of a pointer. Every node answered 503 and the contract reverted, so the rollup stood still and nobody could settle a dispute.

**Cause.** An old certificate is never declared invalid, and nothing said which were old.

**Fix.** The contract and its scope name the rollup's first batch that must be attested. Nitro gives a node the batch's number. Below that a pointer is read as ever. From there on it is no certificate, at nodes and in the contract alike.
A height in place of that number would not do, since a false pointer can name any.

**Cost.** Nitro does not tell the contract which batch is disputed, so a rollup must install it only after its last pointer has been confirmed. A poster whose URL lacks the scope has its batches skipped.
