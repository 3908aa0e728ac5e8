# The alert and a newcomer's readiness overlooked lost segments

- **Bug:** 12351
- **State:** fixed
- **Found by:** a model that read the design
- **Tests:** `TestACharterCountsNoNewcomerThatAwaitsARepair`, `TestTheGaugeOfFillingCountsDamage`

**How it showed.** By reading: `BargeTooFewFull` stayed silent while cold disks were replaced, and a newcomer without cold folders was ready although it had lost segments.

**Cause.** The gauge looked only at the debt below a base. The newcomer looked at a refill only if it had cold folders.

**Fix.** Both go by [the one value](../wholeness.md).
