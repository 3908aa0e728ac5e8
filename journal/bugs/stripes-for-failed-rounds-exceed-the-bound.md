# Stripes for failed rounds exceed the bound on work

- **Bug:** 1065
- **State:** open
- **Found by:** the simulator's bound on work, on seed 5004447
- **Tests:** `TestStripesForFailedRoundsStayWithinTheBoundOnWork`

**How it shows.** Amid power cuts, four rounds failed before any blob was named. A validator that had no turn was sent four blobs in stripes for its neighbours, one of them three times, and received 1.3% more than the bound.

**A wrong fix.** `17df6296` gave the bound a term for such stripes. That only raised the limit, and was taken back.
