# A stalled node gave a payload's receipt

- **Bug:** 134
- **State:** fixed
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestAStalledNodeGivesNoPayloadsReceipt`, `TestANodeThatIsBehindGivesNoStaleReceiptOfAPayload`, `TestAPayloadIsReadInAnOutageButItsNewestReceiptIsNot`

**How it showed.** An independent review of the connectors saw it once. The documents were then narrowed to a blob's receipt, and have their old words again.

**Cause.** The route shared its lookup with the read of a payload's bytes, for which any copy of the manifest will do.

**Fix.** The route waits until the node is current, as that of a blob's receipt does. That also mends a live node that is a little behind.

A client that verifies a payload finds the manifest by that receipt, and must be able to in an outage. It now asks with `?copy=any`, which claims only that a copy is there, and that stays true. The explorer does the same. An older node ignores the parameter, where it would refuse a new route.

**Cost.** One more parameter. A payload's receipt takes an inquiry. A client that leaves the parameter out cannot verify a payload at a node that is not live.
