# An old `barge post` saves nothing after the upgrade

- **Bug:** 3102
- **State:** open
- **Found by:** a model that tested the guides as a user
- **Tests:** none yet
- **Known issue:** On an upgraded chain, `barge post` of release b930fe78 cannot save signed posts or large payloads.

**How it shows.** A chain of b930fe78 is upgraded. That release's `barge post` exits with 5, which the changelog explained as "still posts". But a signed post is never sent, and a payload of 3 MB gets no manifest.

**Cause.** The old client needs a verified block to date a signature, and verified receipts to go on with a payload. It cannot verify a new header.

**Suggested fix, untried.** The old program cannot be changed. Correct the changelog, and make updating the clients a step before the nodes start. A test would need the old program.
