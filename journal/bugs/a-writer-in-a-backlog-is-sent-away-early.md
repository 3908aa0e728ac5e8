# A writer in a backlog is sent away early

- **Bug:** 7152
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAWriterInABacklogWaitsWhileProposersTakeItsSignature`

**How it shows.** In a backlog a signed post gets 503 up to 6 s before its signature ends. The node keeps the post, and a retry gets its receipt.

**Cause.** Only the writer can sign again, and ending its request is the node's only way to ask for that.

**Why it stays.** Asking at the signature's end was [bug 256](a-post-is-passed-over-while-its-signature-ends.md): the post was passed over until the new signature came, against Q3. Having both would take a client that signs again unasked, and tells the node so. That was not built, since it would help nobody. The Go client already signs again at this 503, and its callers never see it. Any other writer follows the manual and does not sign unasked, so the node must still ask it.
