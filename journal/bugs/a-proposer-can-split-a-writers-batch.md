# A lying proposer could split a writer's batch, or change its order

- **Bug:** 159
- **State:** fixed
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestNoProposerCanSplitAWritersBatch`, `TestWhichBlobsABlockSkips`

**How it showed.** By reading. P3 says that only a separate post can split a batch, and in a registered namespace no validator can make one. The check of a seal's signed posts accepted both headers.

**Cause.** Validators checked that each blob had a signature, and not that each signature had all of its blobs.

**Fix.** A validator prevotes nil unless the header has, in order, every blob of each writer's post in the seal that is no repeat. Every node keeps every header, so all agree on which those are.

An honest proposer could have broken that rule. It looked for a signature blob by blob, and took the first that listed the blob, which could be another batch from an earlier round or, after a restart, from any offer.
It now goes post by post: it attaches a signature only if that post's uncommitted blobs are just the next ones of its stream, and leaves out a blob that has none such.

In the commons a validator may post any blob as its own, and the batch then gets that receipt (P2). That is a separate post, which P3 allows.

**Cost.** Fewer headers are valid, in protocol `/barge/2`. No format changes.
