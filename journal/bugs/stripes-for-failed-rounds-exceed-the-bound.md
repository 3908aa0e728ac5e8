# Stripes for failed rounds exceed the bound on work

- **Bug:** 1065
- **State:** open
- **Found by:** the simulator's bound on work, on seed 5004447
- **Tests:** `TestStripesForFailedRoundsStayWithinTheBoundOnWork`

**How it shows.** Amid power cuts, four rounds failed before any blob was named. A validator that had no turn was sent four blobs in stripes for its neighbours, one of them three times, and received 1.3% more than the bound. On seed 7007220 one round failed, a validator got 116 of its 192 stripes twice, and it exceeded the bound by 0.06%.

**A wrong fix.** `17df6296` gave the bound a term for such stripes. That only raised the limit, and was taken back.
