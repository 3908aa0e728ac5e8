# The operator's key alone voids any block in the verifier

- **Bug:** 5038
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAnOrderThatEveryNodeRefusesVoidsNothingInTheVerifier`

**How it shows.** Nodes refuse an order that returns to an expired charter. The verifier obeys it, and then refuses blocks that the chain still has.

**Cause.** `obey` checks only the signature. Attestations carry no time, so the verifier cannot tell that a charter has expired.

**Fix.** The verifier notes when it gets each charter, by Ethereum's clock. From one retention later, `obey` and `trace` refuse to go back to the charter before it, unless `showEra` has been given a quorum's attestation of the order's era. That way out is needed, because nodes count no stall, and nodes that were restored know nothing of the expiry.
A shallower order still needs only the operator's key, as it does at the nodes.

**Rejected.** Wanting that attestation for every order: `obey` could then never come before the rollback, which is the only way around [bug 5016](the-verifier-accepts-given-up-blocks-until-it-gets-the-order.md). Proving the expiry by headers: that protects nothing until somebody calls it, and each charter's retention is only in its announcement.

**Cost.** The constructor's argument has 48 more bytes. An order that deep takes one more call, and cannot be given ahead. If it also voids the first charter, no attestation can be checked, so the verifier keeps its blocks and must be replaced. The retention is that of the first charter, and the time counts from the hand-over, so a late one is protected late.

**Checked.** Without the two calls of `_checkDepth` the test fails: `obey` takes the order, and the kept block is invalid.
