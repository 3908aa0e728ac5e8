# With large blocks, one client stalled the chain with batches of repeats

- **Bug:** 67
- **State:** fixed
- **Found by:** an independent review of suspected faults
- **Tests:** `TestABlockHasRoomForFewRepeatsAndGivesItToTheForemostPosts`

**How it showed.** With `max_blobs` 255, batches of 254 committed blobs and a new one left 25 validators one to six blocks in 40 s.

**Cause.** Nothing bounded the repeats that a block's posts had signed. Each cost every validator a lookup, and together they made a seal too large for an outbox.

**Fix.** A seal's posts may have signed three blocks' worth of blobs and 30 more. A proposer gives that room to the foremost posts, and does not check the others. At first it [believed padded copies](padded-offers-kept-blocks-small.md).

**Cost.** With more than seven blobs a block, batches that are mostly repeats wait for each other. Protocol: the bound is a rule of the wire.
