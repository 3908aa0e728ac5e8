# A hand-over after an unsigned order leaves the verifier stuck

- **Bug:** 12101
- **State:** fixed
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestACharterThatFollowsAnOrderEndorsesItToo`

**How it showed.** The operator's key was lost, so an order was unsigned. A validator later rotated its keys, and that hand-over, which anybody may send, reached the verifier before `endorse` and `obey`. `barge contract endorsement order.json 1` then ended with "only the charters [0] have endorsed", and `obey` with charter 0's word gave `NotByTheOperator`. Kept blobs got `LacksOrder`, and new ones `Unknown`.

**Cause.** `obey` takes only the newest charter's endorsement, and `handOver` takes a charter of an era whose order the contract lacks. `Genesis.Endorsers` names only the charter to which the order returns and those that it outruns. By reading, two unsigned orders with a charter between them end the same way, and the way out is to appoint a new operator, hand that over, and sign the order.

**Fix.** The newest charter endorses the last order too, if that is unsigned. Deployed verifiers need no change. The finder's case passes with the contract. It was not tried with remote signers, which endorse an unsigned order only if their homes have its file.

**Limit.** Nodes endorse only the last order. So give a verifier each unsigned order before the charter that follows the next one.
