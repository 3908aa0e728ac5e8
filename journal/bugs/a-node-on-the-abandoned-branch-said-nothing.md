# A node that was left on the abandoned branch served it, and did not say so

- **Bug:** 156
- **State:** partly fixed
- **Found by:** a tester who followed the runbook
- **Tests:** `TestANodeThatIsLeftOnTheAbandonedBranchSaysSo`, `TestANodeThatIsLeftOnTheAbandonedBranchStopsAtOnce`
- **Known issue:** After a fork is settled, a node that was overlooked or rewound too little serves its abandoned blocks until the chain has passed `fork.settled_through`. Its status says so once the chosen branch is longer than its own.

**How it showed.** The shorter branch was chosen, and an archive was rewound to a block of the other. The runbook said that it would stop. It ran on as `syncing` and served an abandoned blob, until the chain had made 700 more blocks.

**Cause.** Up to the settled height a commit that disagrees with the node's own blocks is ignored, so that no member can stop it with the abandoned branch. The node cannot tell that its own is the abandoned one.

**Fix.** Its status now names the disagreement, and the runbook says how to find a shared block and when the node stops. To stop at once it would need an order that names a block of the chosen branch, as for [bug 35](the-shorter-branch-halted-the-chain.md). That was not built.

**Cost.** A member that shows an abandoned commit can put that reason in a sound node's status until its next block.
