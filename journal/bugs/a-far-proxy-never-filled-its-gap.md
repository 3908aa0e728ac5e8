# A far proxy never filled its gap

- **Bug:** 2601
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAFillOutrunsTheEdgeOfTheWindow`, `TestAFalseClaimOfOldBlocksDoesNotHoldUpANewGap`

**How it showed.** A new proxy, 300 ms from its nodes, on a chain of six blocks a second, archived nothing of the window. Twenty frames that had their whole window left were lost.

**Cause.** Each attempt began exactly at a node's earliest height. That block had expired when the request arrived, and the whole range was given up.

**Fix.** When the edge overtakes an attempt, the next begins ahead of it by twice as much as it moved meanwhile. The next round goes back for what was skipped. The edge is the median of the nodes' claims, and the other claims come afterwards.
Filling from the newest block down was rejected: a fill that is r times as fast as the chain would lose 1/(r+1) of the window. A first version let a false claim of old blocks hold up both new gaps and the skipped heights.

**Cost.** The blocks that expire during the failed attempts and just after them, which is some seconds of the window.
