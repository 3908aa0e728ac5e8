# A saturated follower overflowed its outboxes without end

- **Bug:** 821
- **State:** fixed
- **Found by:** a saturated run on separate machines
- **Tests:** `TestInABacklogAFollowerHandsOverLittleAndDistrustsOnlyGatewaysThatServeNothing`

**How it showed.** Followers took 118 ns a byte and 1.3 GB, and went 13 s without a block. In one traced height they handed over 23 GB.

**Cause.** Four turns for each of three standbys are 384 MiB, and the outboxes hold 256. That ended the sessions, and each new session was handed everything again.

**Fix.** Of the posts that go to all standbys, a follower hands over 16 MiB at first, and up to 64 as blocks take them.

**Cost.** A burst of more than 16 MiB of blobs at one follower waits for its first block.
