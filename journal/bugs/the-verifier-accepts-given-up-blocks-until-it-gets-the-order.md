# The verifier accepts given-up blocks until it gets the order

- **Bug:** 5016
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestTheVerifierRefusesAGivenUpBlockBeforeItGetsTheOrder`

**How it shows.** Between an order and the call of `obey`, a proof of a block that was given up still verifies.

**Cause.** A contract knows only what it is sent.

**Why there is no fix.** Until that call it has had the same transactions as on a chain without the order, where it must accept the proof. Refusing old blocks once a later era is attested would still need a call, and would let a quorum void them without the operator. The operator can call `obey` before giving the order to any node.
