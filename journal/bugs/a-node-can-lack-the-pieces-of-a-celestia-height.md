# A node can lack the pieces of a Celestia height

- **Bug:** 7260
- **State:** partly fixed
- **Found by:** the fix of bug 3210
- **Tests:** `TestANodeHoldsThePiecesOfEveryCelestiaHeightInItsWindow`, `TestBeforeVersion4ANodeHoldsThePiecesOfEveryCelestiaHeightInItsWindow`, `TestWithAShortRetentionANodeHoldsThePiecesOfEveryCelestiaHeightInItsWindow`

**How it showed.** A Celestia height has a manifest of much older pieces, and gets 503 for the last part of its window. That takes a retention of under about four days, or a node that has jumped to the window's edge in the last two hours.

**Cause.** Pieces count if they are up to two hours, or half the retention, older than their manifest. A store holds a block for a tenth of the window longer, an hour at most, plus 1%. A node that jumps fetches nothing from before the window.

**Failed attempt.** The store's grace was raised to the age that a piece may have. The marked test then passed, but four tests of when blocks leave the disk failed, among them `TestBoundsFollowBlockTime` and `TestOlderBlocksLeaveTheDiskWithTheirWindow`.
With a short retention it takes up to a third more disk than operators have planned for, and with any it adds to [bug 1001](blobs-leave-the-disk-late.md). It also fetches nothing for a node that has jumped. It was undone.

**Fix.** From version 4 on, readers count only pieces that are younger than the grace. `Submit` posts anew what they would not count.

**Wrong guess.** With the grace alone as the limit, no `Submit` of 16 MiB could succeed under a retention of a minute. So the limit is never below twice the time that the chain needs for one.

**What is left.** Earlier versions, and a retention of under about seven minutes with the default blocks. The height then gets 410 a little early. A node that has just jumped answers 503 for it while other nodes have the pieces, and has no test for that. [A longer grace](a-short-retention-refuses-a-slow-celestia-payload.md) cured the short retention in a trial. Earlier versions cannot count fewer payloads, since rollups have derived from those heights.
