# A flood that is dealt ahead leaves a share eight posts a block

- **Bug:** 13207
- **State:** fixed
- **Found by:** a model that tested the core under floods, and traced it
- **Tests:** `TestAFloodThatIsDealtAheadLeavesRoomForSmallPosts`

**How it showed.** An eager chain had 4,096 slots and 8 MiB, fsyncs of 100 ms, and payloads that flooded the commons. Block after block had exactly eight of a rollup's small posts, and half of its room empty. Up to 559 of 1,880 posts were passed over by 4 to 13 blocks.

**Cause.** A proposer checks eight signatures in place, and gives the rest to a worker. Meanwhile it dealt the flood's pieces, which used up the turn. Small posts have a lane beyond the turn for just that case, but it was as large as the turn's reserve, which is zero in blocks of under 12 MiB.

**Fix.** The lane is an eighth of a turn wherever a turn leaves part of the block empty. In the simulator, 115 and 352 of 600 posts were passed over before, and none in four runs after.

**Cost.** Eager blocks of 256 slots or more and under 12 MiB can be an eighth larger than a turn.
