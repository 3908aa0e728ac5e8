# An era that was shown before a hand-over opened the verifier to a deep order

- **Bug:** 7524
- **State:** fixed
- **Found by:** a model that tested the fixes of Nitro's scopes
- **Tests:** `TestAPendingCharterLimitsAnOrderHoweverItWasHandedOver`, `TestAnEndorsementLetsAnOrderReturnToTheCharterBeforeThatOfItsEra`

**How it showed.** A harmless order came while a charter was pending, and nobody gave it to `obey`. `showEra` got one of those blocks before that charter's `handOver`. A retention later, the operator's key alone voided every block with another order of that number.

**Cause.** A block with the next charter pending counts as that charter's. The verifier decided that when it was shown the block, by the charters that it had then.
Handing the charter over with such a block did the same, since the charter then seemed to follow the order.

**Fix.** It keeps each era's earliest shown block, and decides when it judges an order. A charter that a later block than its announcement has handed over limits the order of that block's era too.

**Cost.** One more word of storage for each era. If such a charter was announced after a true order that is then left out for a retention, `showEra` must first get what `barge contract handover` prints.
An order that was left out can still go back as far as it could when its era began. The verifier cannot know that the true one did not.
