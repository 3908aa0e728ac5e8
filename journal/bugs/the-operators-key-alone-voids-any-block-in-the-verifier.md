# The operator's key alone voids any block in the verifier

- **Bug:** 5038
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAnOrderThatEveryNodeRefusesVoidsNothingInTheVerifier`

**How it shows.** Nodes refuse an order that returns to an expired charter. The verifier obeys it, and then refuses blocks that the chain still has.

**Cause.** `obey` checks only the signature. Attestations carry no time, so the verifier cannot tell that a charter has expired.

**Suggested fix, untried.** Want a quorum's attestation of the new era with the order. But `obey` could then not come before the rollback, which is the only way around [bug 5016](the-verifier-accepts-given-up-blocks-until-it-gets-the-order.md), and accepting a lost block is worse than refusing a kept one.
