# Empty blocks fill the disks in a long pause of expiry

- **Bug:** 7183
- **State:** partly fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestStorageLevelsOffAfterEmptyBlocksFromTheFuture`, `TestTheFirstBlobOfAnIdleChainHasItsWholeWindow`, `TestStorageLevelsOffAfterOneBlobFromTheFuture`, `TestStorageLevelsOffAfterAnEmptyBlockFromTheFutureAtVersion3`

**How it shows.** The first block is dated a year ahead, and the clocks are then corrected. Nothing expires for that year. Posts are refused before the disks fill, but [empty blocks take room too](../full-disks.md), and the chain halts two days later at the earliest.
The test shows that nothing expires, and fills no disk. `barge end-pause` ends it.

**Cause.** Blocks expire in order, and none may go before its receipts' date.

**Fix.** A pause keeps receipts true, and a block without blobs has none. So from version 4 on, such a block never ends a doubt, and a first block without blobs begins one. Wrong clocks on an idle chain, as at its launch, then pause nothing, however long they last, unless [a second leap](an-idle-chains-first-receipt-had-expired.md) follows. This needs no new field.

**Cost.** A chain that is launched long after its genesis was written shows `doubt` in its headers until its first blob.

**What is left has no fix while blocks expire in order.** If a misdated block has a blob, its receipt (W2) and a level disk (D7) exclude each other. Sync, the store and every proof of expiry rely on that order. Making empty blocks more rarely would only put the halt off.
A chain before version 4 keeps the old rule, since its blocks must stay what `5fd37a32` accepts. There an empty block suffices.
