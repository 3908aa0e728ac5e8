# A hand-over after an unsigned order leaves the verifier stuck

- **Bug:** 12101
- **State:** open
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestACharterThatFollowsAnOrderEndorsesItToo`

**How it showed.** The operator's key was lost, so an order was unsigned. A validator later rotated its keys, and that hand-over, which anybody may send, reached the verifier before `endorse` and `obey`. `barge contract endorsement order.json 1` then ended with "only the charters [0] have endorsed", and `obey` with charter 0's word gave `NotByTheOperator`. Kept blobs got `LacksOrder`, and new ones `Unknown`.

**Cause.** `obey` takes only the newest charter's endorsement, and `handOver` takes a charter of an era whose order the contract lacks. `Genesis.Endorsers` names only the charter to which the order returns and those that it outruns. By reading, two unsigned orders with a charter between them end the same way, and the way out is to appoint a new operator, hand that over, and sign the order.

**What a fix needs.** Each later charter must endorse the last order too, which mends deployed verifiers. With the newest charter added to the ballots, the test passes. That was not tried with the contract, nor with remote signers, which endorse an unsigned order only if their homes have its file.
