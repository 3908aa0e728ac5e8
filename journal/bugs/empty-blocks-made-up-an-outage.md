# Liars' empty blocks made up an outage whose backlog was still there

- **Bug:** 194
- **State:** fixed
- **Found by:** a tester who attacked the fix of [bug 175](slow-heights-added-up-to-an-outage.md)
- **Tests:** `TestEmptyBlocksAmidABacklogMakeUpNoOutage`

**How it showed.** Between two outages of 190 s every third block was empty, so the backlog of a share of 4 did not shrink. After the second it was proved a flood, and had 12 tokens for 1,524 lawful blobs.

**Cause.** Every block with a slot to spare took an interval off the sum of the outages, whoever had proposed it.

**Fix.** Each block without a spare slot, or that a ledger has paid into, cancels one with such a slot, up to 60 ahead. So a third of the proposers make up nothing while the others' blocks are full.

**Cost.** While more than half of all blocks are full of posts within their shares, no outage is made up, and slow heights can again add up until no flood is proved. That errs on the side of a lawful backlog.
