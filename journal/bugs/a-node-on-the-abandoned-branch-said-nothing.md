# A node that was left on the abandoned branch served it, and did not say so

- **Bug:** 156
- **State:** partly fixed
- **Found by:** a tester who followed the runbook
- **Tests:** `TestANodeThatIsLeftOnTheAbandonedBranchSaysSo`, `TestANodeThatIsLeftOnTheAbandonedBranchStopsAtOnce`, `TestANodeWithAnotherBlockThanTheNamedOneDoesNotStart`, `TestANodeFollowsTheBranchOfTheNamedBlock`, `TestANodeOnTheAbandonedBranchThatReachesNoPeerServesNoneOfIt`
- **Known issue:** After a fork is settled, a node whose abandoned blocks end two or more below `fork.chosen_block` serves them from its start until a peer has sent it the headers between. Without that setting, as when blocks are given up, it serves them until the chain has passed `fork.settled_through`.

**How it showed.** The shorter branch was chosen, and an archive was rewound to a block of the other. The runbook said that it would stop. It ran on as `syncing` and served an abandoned blob, until the chain had made 700 more blocks.

**Cause.** Up to the settled height a commit that disagrees with the node's own blocks is ignored, so that no member can stop it with the abandoned branch. The node cannot tell that its own is the abandoned one.

**Fix.** Its status now names the disagreement, and the runbook says how to find a shared block and when the node stops.

The order now also names a commit of the chosen branch, in `fork.chosen_block`. A node that has reached that height, or the one below, compares it with its own block before it serves anything, or at the end of a rebuild of its index. One that is further below fetches the headers down to its tip. Either stops with `fork:` if they disagree.
Until those headers come it cannot tell itself from a sound node that is behind. What is left to try is that such a node answers no read until then.

**Cost.** A member that shows an abandoned commit can put that reason in a sound node's status until its next block. The order has one more setting, and a file to copy.
