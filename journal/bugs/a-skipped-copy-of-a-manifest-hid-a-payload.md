# A skipped copy of its manifest hid a payload

- **Bug:** 201
- **State:** fixed
- **Found by:** a tester who attacked the filling in of older blocks
- **Tests:** `TestAKeeperServesAPayloadWhoseManifestWasPostedAgainInABlockThatItSkipped`

**How it showed.** A keeper said 410 for a payload that it held whole. Somebody had posted the manifest again, in a block that the keeper skipped and that no contact had.

**Cause.** A read of a blob fell back on an earlier copy that is held, and the search for a manifest within its namespace did not.

**Fix.** Both use the same search. A request for the newest receipt is still a 410 then, since that receipt's block is gone.

**Cost.** None.
