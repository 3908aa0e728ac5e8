# A shown era opens an expired charter's last blocks to the operator

- **Bug:** 7523
- **State:** fixed
- **Found by:** a model that tested the fixes of Nitro's scopes
- **Tests:** `TestAHarmlessOrderOpensNoBlockOfAnExpiredCharterToTheOperator`, `TestAnOrderThatEveryNodeRefusesVoidsNothingInTheVerifier`, `TestAPendingCharterLimitsAnOrderHoweverItWasHandedOver`

**How it showed.** The nodes take a harmless order, which nobody gives to `obey`. Once `showEra` has a block of its era, the verifier takes another order of that number, which voids the last 63 blocks of an expired charter. This is what is left of [bug 7462](a-harmless-order-opened-the-verifier-to-a-deep-one.md).

**Cause.** An attestation names its era by number, and not the order that began it. A true order that returns into those blocks keeps the next charter, so that charter's blocks look the same after both.

**Fix.** A shown block no longer lifts the limit. An [endorsement](../endorsements.md) does, which names the very order. It reaches as far as that charter's block did. `obey` and `trace` share the check, so made-up headers get no further than a made-up height.

The same check let the operator void the charter's very last block, by an order that kept its height under another hash. That now needs an endorsement too.

**Rejected.** The verifier could refuse an order that goes below the earliest block that it was shown of the era, and nodes could keep each era's first attestation for good. That takes one line in `obey`. But `trace` needs another rule, since a fork is traced below the era's first block, and the attestation says nothing of the kept block's hash. A node that joins later also needs a header to check its copy. Bug 1105 needed endorsements anyway.

**Cost.** A late order takes one call of 323,000 gas with 120 validators, in place of `showEra`. Only a newly deployed verifier has the fix.
