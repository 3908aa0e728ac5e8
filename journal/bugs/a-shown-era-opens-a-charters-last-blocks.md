# A shown era opens an expired charter's last blocks to the operator

- **Bug:** 7523
- **State:** open
- **Found by:** a model that tested the fixes of Nitro's scopes
- **Tests:** `TestAHarmlessOrderOpensNoBlockOfAnExpiredCharterToTheOperator`

**How it shows.** The nodes take a harmless order, which nobody gives to `obey`. Once `showEra` has a block of its era, the verifier takes another order of that number, which voids the last 63 blocks of an expired charter. This is what is left of [bug 7462](a-harmless-order-opened-the-verifier-to-a-deep-one.md).

**Cause.** An attestation names its era by number, and not the order that began it. A true order that returns into those blocks keeps the next charter, so that charter's blocks look the same after both.

**Why it is open.** No fix was tried. Wanting one of those 63 blocks, in the new era, would lock the verifier for good if the true order came and they hold no blob, or have expired. An attestation would have to name its order, which is a new version of the protocol.
