# A rollback makes ended signatures valid again

- **Bug:** 12001
- **State:** open
- **Found by:** a model that tested the core
- **Tests:** `TestASignatureThatHasEndedStaysEndedAfterARollback`

**How it showed.** With a retry window of 20 s, an order gave up more than a window of blocks, and old posts were then replayed. One that had got 503 was committed 40 s after its `commits_by`. A lost blob that its writer had posted again was saved a second time. A replay needs no writer's key, since every gateway and follower sees the signatures. Records are safe, because their epochs are fenced.

**Cause.** A post's signature covers the genesis and an `elapsed`, and no era. An order takes `elapsed` back, and `Genesis.ElapsedAt` lets the first new block add one retry window at most. So the new branch passes again through the times at which the old posts were signed. `CommitsBy` assumes that `elapsed` never goes back.

**What a fix needs.** A version. Either the signature covers the era, or an era's first block takes `elapsed` past all that the given-up blocks can have reached. The trap in the second is that `elapsed` also ends retry windows, and counts towards expiry.
