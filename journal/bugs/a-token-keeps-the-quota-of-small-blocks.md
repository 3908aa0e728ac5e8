# A token keeps the quota of small blocks

- **Bug:** 3105
- **State:** fixed
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestATokensDefaultQuotaGrowsWithTheBlocks`

**How it showed.** A token is made without `--share`, and a charter later raises `max_blobs`. A batch of 200 blobs fits a block, but gets a final 413: "This token may have 24 blobs waiting".

**Cause.** `barge token add` writes the default, four blocks, into the token's file as a number.

**Fix.** A token without `--share` is marked so in its file, and gets four blocks of the charter in force.

**Cost.** An older token keeps its number, since the file does not say whether that was asked for. Adding `"grows": true` to the file frees it.
