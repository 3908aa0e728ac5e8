# A token keeps the quota of small blocks

- **Bug:** 3105
- **State:** open
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestATokensDefaultQuotaGrowsWithTheBlocks`

**How it shows.** A token is made without `--share`, and a charter later raises `max_blobs`. A batch of 200 blobs fits a block, but gets a final 413: "This token may have 24 blobs waiting".

**Cause.** `barge token add` writes the default, four blocks, into the token's file as a number.

**Suggested fix, untried.** Store no share by default, and take it from the charter in force.
