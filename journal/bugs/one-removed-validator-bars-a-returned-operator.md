# One removed validator bars a returned operator

- **Bug:** 6820
- **State:** open
- **Found by:** a model that tested the proxy and checkpoints
- **Tests:** `TestAReturnedOperatorIsBelievedAfterOneValidatorHasLeft`

**How it showed.** If an order brings back a charter with another operator, and one validator has been removed, a client that knew the earlier order fails, and a proxy can serve a batch that the nodes call invalid.

**Cause.** `isByReturnedOperator` checks a certificate against another charter's list of validators.

**Fix.** None yet. It needs a quorum that is counted by keys across charters. `--settled-through` cures the command.
