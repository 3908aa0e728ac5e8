# Empty blocks fill the disks in a long pause of expiry

- **Bug:** 7183
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestStorageLevelsOffAfterOneBlockFromTheFuture`

**How it shows.** The first block is dated a year ahead, and the clocks are then corrected. Nothing expires for that year. Posts are refused before the disks fill, but [empty blocks take room too](../full-disks.md), and the chain halts two days later at the earliest.
The test shows that nothing expires, and fills no disk. `barge end-pause` ends it.

**Cause.** Blocks expire in order, and none may go before its receipts' date.

**No fix has been tried.** If the misdated block has a blob, its receipt (W2) and a level disk (D7) exclude each other for as long as blocks expire in order, on which sync relies.
A pause could leave out blocks without blobs. That changes which headers are valid, so it needs a new version of the protocol. Making empty blocks more rarely would only put the halt off.
