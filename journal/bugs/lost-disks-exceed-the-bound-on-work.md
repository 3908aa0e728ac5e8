# A validator that keeps losing its disk exceeds the bound on work

- **Bug:** 9352
- **State:** open
- **Found by:** the simulator's bound on work, on seed 402654247
- **Tests:** `TestAValidatorThatKeepsLosingItsDiskStaysWithinTheBoundOnWork`

**How it shows.** On a chain of one blob a block, a validator lost its disk three times within 11 s, and received 0.7% more than the bound.

**Cause.** It was sent the same plain rows after each loss. The bound allows for posts that a restart has forgotten, and not for those.
