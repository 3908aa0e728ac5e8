# A node could hide the blobs of a block that `Testimony.Verify` returned

- **Bug:** 721
- **State:** fixed
- **Found by:** a second reading of brief headers, before any release had them
- **Tests:** `TestATestimonyProvesOnlyTheLatestBlockAndOnlyForItsNonce`

**How it showed.** A program asks for a testimony with the whole block, and a lying node answers with the brief one. `Verify` accepted that, and returned a certified header whose list of blobs was empty. `Client` asks for briefs, and was not affected.

**Cause.** The answer's own `brief` field chose which check it got.

**Fix.** The caller chooses. `Verify` needs the whole list, as it did before there were briefs, and `VerifyBrief` is new.

**Cost.** None.
