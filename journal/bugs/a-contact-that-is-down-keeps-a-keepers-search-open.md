# A contact that is down keeps a keeper's search open

- **Bug:** 5036
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAKeepersSearchEndsThoughAContactStaysDown`

**How it shows.** A node that keeps blobs for longer has skipped blocks that its peers had pruned. For as long as any one of its contacts is down, it answers 503 for them, and never 410. In the test it still searches after an hour.

**Cause.** The search ends only when every contact has said that it lacks the blocks.

**Suggested fix, untried.** Stop waiting for a contact that has long been down, but go on asking it. That has a price: the node may then say 410 for a block that it later gets.
