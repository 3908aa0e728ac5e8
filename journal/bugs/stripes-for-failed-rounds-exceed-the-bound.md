# Stripes for failed rounds exceed the bound on work

- **Bug:** 1065
- **State:** open
- **Found by:** the simulator's bound on work, on seed 5004447
- **Tests:** `TestStripesForFailedRoundsStayWithinTheBoundOnWork`

**How it shows.** Amid power cuts, four rounds failed before any blob was named. A validator that had no turn was sent four blobs in stripes for its neighbours, one of them three times, and received 1.3% more than the bound. On seed 7007220 one round failed, a validator got 116 of its 192 stripes twice, and it exceeded the bound by 0.06%.

**A wrong fix.** `17df6296` gave the bound a term for such stripes. That only raised the limit, and was taken back.

**A failed attempt.** An ingress validator sent a region each blob's stripes only once for a height. Seed 7007220 failed with the very same bytes. There all 116 repeats come from a second ingress validator. For the one blob that we followed, the receiver had itself asked both, for stripes and then for the whole, before any answer came.

**Why it stays.** At `77f044cd` neither seed shows it, but nothing was aimed at it, so they have most likely taken other paths. To ask only one ingress validator at a time would let a lying one hold up a post for a whole request.
