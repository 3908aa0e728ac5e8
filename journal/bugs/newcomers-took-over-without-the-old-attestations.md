# Newcomers took over before they had the old attestations

- **Bug:** 6000
- **State:** fixed
- **Found by:** a model that checked a record of clients' requests against the promises
- **Tests:** `TestANewcomerHasTheOldAttestationsBeforeItTakesOver`, `TestAPageIsNotGivenUpWhileAPeerHasYetToAnswer`

**How it showed.** After 14,000 blocks, two newcomers replaced both validators, which stopped 5 s later. No node could prove a blob that had 18 days left, and nobody could sign its block again.

**Cause.** A node copies old attestations only after it has synced, and a newcomer showed its readiness meanwhile. Besides, it gave a page up after any three answers, which could all be those of other newcomers.

**Fix.** A newcomer is not ready until it has gone through the window. It leaves a page incomplete only once every peer has answered, or after 32 ticks that brought a block.

**Failed attempt.** One answer of a lone peer is not enough. An answer does not name its page, so that for the recent blocks passed for the first page's.

**Cost.** A peer gives a node 256 attestations a second. So for a full default window a newcomer with one peer is ready 100 minutes after its sync, and with four after 25. Those figures are calculated. A lying peer's false copies are still found only when they are read.
