# The verifier holds at most 235 validators

- **Bug:** 6107
- **State:** open
- **Found by:** a model that tested what a rollup touches
- **Tests:** `TestTheVerifierTakesACharterOf236Validators`

**How it shows.** With 236 validators the constructor reverts.

**Cause.** A roll is kept as one contract's code, which may have 24,576 bytes.

**What was done.** `barge contract start` names the limit and fails.

**Why splitting the roll is no fix.** Only a genesis can have so many, since a proposal grows a chain to 200 at most. So the roll must pass the constructor. Ethereum allows 49,152 bytes of creation code and arguments, and the compiled code takes 22,516. That leaves room for 253 validators, however they are stored.
Storing the 1,024 that a genesis may have costs 21.3 million gas, and a transaction may have 16.8. So no deployment or hand-over in one transaction can hold them as code. These figures are worked out, and no split was built.

**Suggested fix, untried.** New calls that load a roll in parts, against its hash, and commands that print those parts.
