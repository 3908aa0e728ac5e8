# An order misses a late validator after all have rotated

- **Bug:** 6730
- **State:** fixed
- **Found by:** a model that tested the fixes of network keys
- **Tests:** `TestAnOrderReachesALateValidatorAfterAllHaveRotated`, `TestADialerCallsARetiredKeyAndExchangesOnlyChartersWithIt`

**How it showed.** An order undoes a rotation of every validator. One starts late, without the order's file, and stays out for good. This is what is left of [an earlier bug](an-order-never-reached-a-validator-whose-key-it-voided.md).

**Cause.** It dials its peers by their void keys, and no forward leads from those. They dial it by its old key and hear of the successor, but a live node ignores that.

**Fix.** A dialer that is told of another key calls the same address again. It uses the key that the peer's forwards lead to from any key of that member, or else one of its other keys, by lot.
Admission is unchanged, so a retired or unlisted key is a guest, and [gets only charters, orders and certificates](a-retired-network-key-outlasts-a-revocation.md). Those then settle which key counts.
This replaces the rule by which a node that was not live put a contact's successor in its place, and started a new replica. No peer's word changes a node's contacts any more.

**Cost.** One more knock every two seconds at a peer with an unknown key. A contact's successor is a guest even if it claims no later charter, as it already was when it called.
