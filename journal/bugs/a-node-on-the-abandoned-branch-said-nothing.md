# A node that was left on the abandoned branch served it, and did not say so

- **Bug:** 156
- **State:** fixed
- **Found by:** a tester who followed the runbook
- **Tests:** `TestANodeThatIsLeftOnTheAbandonedBranchSaysSo`, `TestANodeThatIsLeftOnTheAbandonedBranchStopsAtOnce`, `TestANodeWithAnotherBlockThanTheNamedOneDoesNotStart`, `TestANodeFollowsTheBranchOfTheNamedBlock`, `TestANodeOnTheAbandonedBranchThatReachesNoPeerServesNoneOfIt`, `TestANodeStandsByItsBlocksOnlyOnceTheyAreKnownToBeChosen`, `TestANodeThatRebuildsItsIndexStandsByChosenBlocksOnly`, `TestNoBlockThatWasGivenUpIsServedOrWaitedFor`

**How it showed.** The shorter branch was chosen, and an archive was rewound to a block of the other. The runbook said that it would stop. It ran on as `syncing` and served an abandoned blob, until the chain had made 700 more blocks.

**Cause.** Up to the settled height a commit that disagrees with the node's own blocks is ignored, so that no member can stop it with the abandoned branch. The node cannot tell that its own is the abandoned one.

**Fix.** A node with an order answers 503 to every read of the chain and every post until it knows that its blocks are on the chosen branch. It knows that from the block that the order names, or from any commit of the order's [era](../../docs/forks.md#orders-and-eras), and the headers between that and its tip. If they disagree with its own, it stops with `fork:`.
Blocks that were given up follow from the named one, so a node that has any above it waits for a commit of the era.

**Cost.** A sound node that is two or more blocks below the named one answers 503 until a peer has sent it the headers between. The order has one more setting, and a file to copy.
