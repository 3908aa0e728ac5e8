# One rotten blob at its twin stopped an archive or a keeper with a new disk

- **Bug:** 171
- **State:** partly fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestABlockThatIsDamagedAtItsTwinDoesNotStopAKeeper`, `TestABlockThatIsDamagedAtItsTwinDoesNotStopAnArchive`
- **Known issue:** An archive stands still, and does not vote, at an expired block of which every copy is damaged. Its status points to the runbook, whose way out gives up no other block.

**How it showed.** An archive got a new disk, and its twin had one flipped bit in block 3. It stayed at height 2 of 454, and said only that no peer had delivered.

**Cause.** A node commits whole blocks in order, and could not jump without giving up what it held.

**Fix.** A keeper now catches up first, and passes over such a block when it fills in the older ones ([bug 63](a-keeper-fetched-only-the-chains-window.md)). It stores none of that block's blobs.
An archive that holds a block never jumps, which is part of promise 3. So that is left to its operator, who runs it as a keeper for a moment: see [the runbook](../../docs/runbook.md#an-archive-that-stands-still).

**Cost.** None of its own.
