# Verify passed destroyed charters, and no node mended a hand-over

- **Bug:** 7063
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestVerifyFindsADamagedCopyOfALinkOrAHandoverUntilItIsMended`

**How it showed.** A store's link and hand-over were all zeros. `barge verify` exited with 0, and the hand-over stayed so after a start, and in every later backup.

**Cause.** The command read neither. The node was content with one sound copy of a hand-over.

**Fix.** The command checks each copy of the links, orders and hand-overs, and [the attestations](a-bad-sector-of-attestations-stayed-unseen.md). A start writes a damaged hand-over again from the other copy.

**Cost.** None. An attestation that has become all zeros looks like one that has not come yet, so the command does not report it. The node fetches it.
