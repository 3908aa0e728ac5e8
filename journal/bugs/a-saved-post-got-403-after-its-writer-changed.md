# A repeat of a saved post got 403 once its writer was replaced

- **Bug:** 6104
- **State:** fixed
- **Found by:** a model that tested what a rollup touches
- **Tests:** `TestASavedPostGetsItsReceiptAgainAfterItsWriterWasReplaced`

**How it showed.** A blob was saved, and its namespace got another writer. A repeat within the retry window got 403, and `barge post` said that the post would not be committed.

**Cause.** The node and the client checked the writer before they looked for a repeat.

**Fix.** The node looks for the receipts of all blobs before it lets that refusal stand. The client signs if the first blob is a repeat.

**Cost.** A key that was never a writer also gets 200 for bytes that are saved already. That takes no slot, and the receipt is public.
