# Many blobs that no catalog describes keep a node down

- **Bug:** 5025
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAStoreStartsHoweverManyBlobsNoCatalogDescribes`

**How it shows.** A node that has lost its index and catalog refuses to start if over 192 MiB of blobs are unaccounted for, until its operator moves them away. So does a validator that keeps blobs for longer and has lost only its index, if a long stall with large blocks has staged that much.

**Cause.** `Store.claim` cannot tell committed blobs from staged ones, and stops so as to delete neither.

**Suggested fix, untried.** Set those files aside in `unclaimed/`, as is done below that limit, and go on. Two older tests that demand the refusal must then change.
