# An old signer halted the chain at the first record

- **Bug:** 12200
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestANodeNamesTheReleaseOfAnOldSignerForAsLongAsThatRuns`, `TestASignerNamesItsReleaseToANodeOfAnother`, `TestAMuteValidatorGivesTheLatestReason`, `TestTheSignersRequestsArePinnedToTheirNumber`

**How it showed.** All nodes were upgraded, and two of four validators kept their signers of `5fd37a32`. Every check passed. The first record of an ordered namespace then stopped the chain, and only 22 of 100 statuses named the signer.

**Cause.** Both releases called their link `barge-signer/1`, although an old signer cannot decode a header with positions. Nothing tied that name to what is sent.

**Fix.** The link has the number 2, and both sides must have the same. An old signer ends the handshake, which the node reports by the name of that release. A new signer lets any protocol through the handshake, and then names its own release, which old nodes log too. No session begins, so the reason stays in the status, and `barge status --wait` stops the rollout. The requests, the replies and the chain's newest version are pinned to the number.

**Cost.** A release that raises the number needs each signer upgraded together with its node.

**Wrong guesses.** The status was meant to give the latest reason why the signer is away, and the first fix counted on that. But wrapping the error had fixed its text. So a signer that was stopped, and came back with another release, still showed as a connection that had ended.
