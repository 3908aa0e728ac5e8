# A late loss notice costs a height one round too many

- **Bug:** 7762
- **State:** open
- **Found by:** the simulator, on seeds 12005751 and 12004953
- **Tests:** `TestALateLossNoticeCostsNoRoundBeyondTheBound`

**How it shows.** On a timely network a height takes four rounds that count as honest proposers', where the bound allows three. On the first seed that took 0.9 s. Both seeds restore a validator's disk.

**Cause.** We traced the first. Round 0 failed, and the validators then skipped ahead while round 2 was being voted on, as they do for a restored validator's loss notice.

**Why it is open.** That validator may not vote in the rounds that it could have forgotten, so the skip is what lets it take part. Putting the skip off until a round has ended changes the rounds' rules. That was not tried.
