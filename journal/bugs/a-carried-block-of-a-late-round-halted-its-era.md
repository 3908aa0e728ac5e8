# A carried block of a late round halted its era

- **Bug:** 13365
- **State:** fixed
- **Found by:** a model that tested the fixes of orders and recoveries
- **Tests:** `TestAValidatorSkipsToTheRoundBeforeThatOfACarriedBlock`

**How it showed.** With clocks hours ahead, a block was built after a skip of tens of thousands of rounds. An order carried it over once the clocks were right, and 75 s later the era was in round 188.

**Cause.** No certificate can be of an earlier round than its header, and validators passed one round at a time. We had counted on the skip after their starts, which goes by the clock.

**Fix.** They skip to the round before the header's. All pass there, so the next round still begins only once a quorum has finished the one before.
