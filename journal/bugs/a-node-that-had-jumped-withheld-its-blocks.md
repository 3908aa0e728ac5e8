# A node that had jumped withheld its blocks until it reached the newest registry

- **Bug:** 450
- **State:** fixed
- **Found by:** a tester who attacked the third fix of bug 78, which caused it
- **Tests:** `TestANodeThatHasJumpedServesItsBlocksByALaterRegistry`, `TestAForeseenRegistryServesNoHeightBeyondTheLastThatNamedIt`

**How it showed.** A follower joined on an empty disk and jumped over expired blocks, and the operator had changed the registry since the block to which it jumped. It then lost the validators in the middle of its catch-up.
A second follower, which could reach only the first, got none of its blocks. No answer was wrong.

**Cause.** [That fix](a-node-that-catches-up-admits-a-revoked-follower.md) looked for exactly the registry that a block names. No peer sends one that has been replaced, and the later one that the node had fetched did not count.

**Fix.** The node notes up to which height that later registry is known to be in force, and serves all blocks up to there by it. A revocation is for good, so it has all the earlier ones.
That note ends when a commit of another era is shown, since a review saw that it could otherwise serve the new branch.

**Cost.** None. The later registry is held only in memory, so after a restart such a node withholds those blocks until a peer has sent it again.
