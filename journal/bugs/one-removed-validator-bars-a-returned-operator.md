# One removed validator bars a returned operator

- **Bug:** 6820
- **State:** fixed
- **Found by:** a model that tested the proxy and checkpoints
- **Tests:** `TestAReturnedOperatorIsBelievedAfterOneValidatorHasLeft`, `TestAReturnedOperatorIsBelievedIfHalfOfTheValidatorsRemain`, `TestAVoidChartersKeysAndOneFaultyValidatorBringNothingBack`, `TestAProxyThatCannotVerifyAnOrderServesNoGivenUpBatch`

**How it showed.** If an order brings back a charter with another operator, and one validator has been removed, a client that knew the earlier order fails, and a proxy can serve a batch that the nodes call invalid.

**Cause.** `isByReturnedOperator` checks a certificate against another charter's list of validators.

**Fix.** The block is verified by its own charter, and its signers are then looked up by their voting keys in the charter that counts. A third of that charter's power includes an honest validator, which signs only on the branch that an order has kept. The contract has the same threshold.
A quorum by keys would fail again as soon as one validator of four had been replaced.

If fewer have signed, the client sees what it would if the void charter's keys had all been stolen. It then refuses, and names `--settled-through`, as after an unsigned order. A proxy in that state serves no stored batch on its own word: see [bug 7100](a-proxy-served-given-up-batches-though-its-nodes-had-the-order.md).

**Cost.** None.
