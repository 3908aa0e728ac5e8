# Values as people paste them were refused

- **Bug:** 488
- **State:** fixed
- **Found by:** a model-written review of `b930fe78`
- **Tests:** `TestTidy`, `TestPastedValuesMeanWhatCleanOnesDo`, `TestACommitmentMayBeginWith0x`, `TestAClientTakesPastedURLsAndTokens`

**How it showed.** A hash with `0x` got 400, `--node 127.0.0.1:7001` was refused, and a token with a line ending failed as a bad header.

**Cause.** Each value was parsed as the program itself prints it.

**Fix.** One step tidies every flag and argument that is no path. The hex decoder, and the client's URL and token, take the usual forms.

**Cost.** None.

**Checked.** A model-written second reading gave a real node quoted and padded addresses, and hashes in capitals with `0x`. All meant what clean ones do. The test fails without the fix.
