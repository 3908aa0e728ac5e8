# A slow change of replicas sent waiting clients away

- **Bug:** 928
- **State:** fixed
- **Found by:** `TestAMigratedChainReplacesEveryValidatorAndGrowsUnderPosts`, under the race detector
- **Tests:** `TestTheTimeOfAStartIsNoSilenceOfThePeers`

**How it showed.** A post that waited at a leaving validator got 503 at the boundary. The logs of two other leavers show nothing from their replicas for 3.6 and 4.7 s, and then a stall.

**Cause.** A new replica reads the last headers from its store. It counted that time as silence of its peers, and so took itself for cut off before it had listened. That the reading took those seconds is inferred from the code, and was not profiled.

**The fix.** The count begins when the replica is ready. The reading itself still lengthens the gap at a boundary.

**Checked.** A model-written second reading found no other count of silence that can end before that one. The test now also wants the 503 within 4 s of a slow start.
