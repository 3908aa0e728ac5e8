# A repeat got a receipt that had expired

- **Bug:** 5017
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestARepeatThatExpiresWhileItsBatchWaitsIsSavedAnew`

**How it showed.** The retention is an hour or less. A batch repeats a blob whose window is about to end, and its other blobs wait. The answer had a receipt whose `expires_at` had passed.

**Cause.** A repeat was judged only when the request arrived.

**Fix.** The node looks at its clock again before it answers. If a receipt has expired it hands the post in again, so that blob is saved anew. A post whose author signs it may get 503 then, and must be signed again.

**Cost.** Such a batch waits for another block.

**What no fix can change.** Where the retry window is the whole retention, a repeat in its last moment is owed the first receipt, which expires on its way. And a node cannot know that a receipt has expired if its clock is behind and no block tells it. Package `client` refuses both.
