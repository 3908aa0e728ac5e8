# A new verifier refuses the true hand-over

- **Bug:** 2706
- **State:** fixed
- **Found by:** a model that tested the connectors and contracts
- **Tests:** `TestANewVerifierTakesACharterThatWasAnnouncedBeforeAnOrder`

**How it showed.** An order kept a block in which a charter was pending. A verifier was deployed within the 64 blocks before that charter began. `handOver` reverted with `NotAttested`, and no blob of the new charter verified.

**Cause.** `barge contract handover` prints the announcing block's attestation, which is of the earlier era. The verifier refuses every era below its first.

**Fix.** `barge contract start` waits until a charter from before the last order has begun, and starts at that.

**Cost.** Up to 64 blocks, in which the command may reach its timeout and says why.
