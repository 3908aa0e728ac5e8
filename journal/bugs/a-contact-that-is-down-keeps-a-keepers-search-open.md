# A contact that is down keeps a keeper's search open

- **Bug:** 5036
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAKeepersSearchEndsThoughAContactStaysDown`

**How it shows.** A node that keeps blobs for longer has skipped blocks that its peers had pruned. For as long as any one of its contacts is down, it answers 503 for them, and never 410. In the test it still searches after an hour.

**Cause.** The search ends only when every contact has said that it lacks the blocks.

**Failed attempt.** The search stopped waiting for an unreached contact after half an hour. The test then passed. But a node whose twin is down for longer then answers 410, which is final, for a blob inside its own window that the twin holds, and that it later serves. That trades a delay for a wrong answer, at any limit, so it was taken back.
**So no fix is possible.** A contact that is gone for good and one that returns tomorrow with the blocks are equally silent.
Only the operator knows that a contact is gone for good, and says so by taking it off the list.
