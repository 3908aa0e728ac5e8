# A validator that missed the launch counts as restored

- **Bug:** 13410
- **State:** open
- **Found by:** a model that read the cost of an earlier fix
- **Tests:** `TestAValidatorThatMissedTheLaunchCompletesAQuorum`

**How it shows.** Three of four validators launch the chain. After a power cut one of them stays down, and the fourth starts for the first time. A quorum can talk, but `barge resume` does not let it go on. It takes the missing validator, or an order.

**Cause.** Since [bug 12744](an-empty-validator-passed-for-a-witness.md), a validator with no store and no signing record counts as restored once it is shown a block.

**Why it stays.** Its home is byte for byte that of a validator which has voted, and was then set up again from the launch's files. That one may have committed a block with the absent validator, and to go on would fork the chain.
