# One rotten blob at its twin stopped an archive or a keeper with a new disk

- **Bug:** 171
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestABlockThatIsDamagedAtItsTwinDoesNotStopAKeeper`, `TestABlockThatIsDamagedAtItsTwinDoesNotStopAnArchive`, `TestABlockThatIsDamagedAtAKeeperDoesNotStopAnArchive`, `TestAKeeperThatMeetsARottenBlockCatchesUpAndLacksOnlyThat`

**How it showed.** An archive got a new disk, and its twin had one flipped bit in block 3. It stayed at height 2 of 454, and said only that no peer had delivered.

**Cause.** A node commits whole blocks in order, and could not jump without giving up what it held.

**Fix.** A keeper now catches up first, and passes over such a block when it fills in the older ones ([bug 63](a-keeper-fetched-only-the-chains-window.md)). It stores none of that block's blobs.
An archive does the same once it has [stopped waiting](a-keeper-took-the-window-of-a-stale-contact.md) for that block.

**Cost.** That of bug 121. The archive first stands still for one or two tours of its contacts, of 85 s each with 120 validators. It says 503 for that block for as long as a contact has a damaged copy.
