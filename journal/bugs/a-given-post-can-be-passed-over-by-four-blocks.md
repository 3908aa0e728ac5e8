# A given post within its share can be passed over by four blocks

- **Bug:** 13208
- **State:** open
- **Found by:** a model that varied the scene of [13207](a-flood-that-is-dealt-ahead-leaves-a-share-eight-posts.md)
- **Tests:** `TestAFloodThatIsDealtAheadLeavesRoomForFullBlobs`

**How it shows.** Payloads flood an eager chain of 8 MiB blocks, whose fsyncs take 100 ms. A rollup posts ten full blobs a second, half of its share. In one of two runs of the real programs, 9 of 520 posts were passed over by four honest blocks, where three are allowed.

The simulator has not shown it. In 11 runs of that scene no post was passed over by more than three blocks, but in nine some were by just three, after waits of up to 9 s. The test excuses a fourth block, and no fifth.

**Cause.** Not traced. In a backlog a post of over 32 KiB is first given to a turn some heights ahead, which leaves no margin.

**Considered, and not built.** To offer such posts at once while blocks carry a flood. Any post in the commons counts as that, so it would also change how a backlog of batches drains among 120 validators, which we could not measure.
