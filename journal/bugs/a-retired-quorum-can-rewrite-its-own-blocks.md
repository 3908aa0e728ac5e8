# A retired quorum can rewrite its own blocks for a client

- **Bug:** 762
- **State:** open
- **Found by:** a review of the charters against their design
- **Tests:** `TestARetiredQuorumCannotRewriteItsOwnBlocks`
- **Known issue:** Package `client` believes a block by its certificate alone. So one lying node with a quorum of a retired charter's keys can give it a false block for any height of that charter, whatever later charters it knows. Erase retired keys.

**How it showed.** A client had a checkpoint with two replacements, and a testimony of the present validators. It accepted a block 1 with a blob that was never posted, signed by the first validators.

**Cause.** Nothing ties an old block to the later chain. The assumption covered a charter's keys only while somebody takes it for the newest, but a reader relies on them for as long as it reads their heights.

**A fix, untried.** Follow the parents' hashes down from a block of the charter in force. That costs a header for each height, so it needs headers that commit to all their ancestors. Until then the docs state the wider assumption.
