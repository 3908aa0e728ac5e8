# The verifier holds at most 235 validators

- **Bug:** 6107
- **State:** open
- **Found by:** a model that tested what a rollup touches
- **Tests:** `TestTheVerifierTakesACharterOf236Validators`

**How it shows.** With 236 validators the constructor reverts.

**Cause.** A roll is kept as one contract's code, which may have 24,576 bytes.

**What was done.** `barge contract start` names the limit and fails.

**Suggested fix, untried.** Split the roll over several contracts. At 200 gas a byte, one transaction would still not hold the 1,024 validators that a genesis may have.
