# A new verifier refuses the true hand-over

- **Bug:** 2706
- **State:** open
- **Found by:** a model that tested the connectors and contracts
- **Tests:** `TestANewVerifierTakesACharterThatWasAnnouncedBeforeAnOrder`

**How it shows.** An order kept a block in which a charter was pending. A verifier was deployed within the 64 blocks before that charter began. `handOver` reverted with `NotAttested`, and no blob of the new charter verified.

**Cause.** `barge contract handover` prints the announcing block's attestation, which is of the earlier era. The verifier refuses every era below its first.

**Suggested fix, untried.** Have `barge contract start` wait or refuse while such a charter is pending. Or print the attestation of the last pending block.
