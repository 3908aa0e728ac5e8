# A node that was catching up dropped the seal of a block with part of a batch

- **Bug:** 425
- **State:** fixed
- **Found by:** the simulator, after the fix of bug 272 had moved its schedules
- **Tests:** `TestEarlySealsTakeNoMoreRoomThanSmallOnesWould`, `TestAFarValidatorRejoinsAChainThatIsFasterThanItsRoundTrip`

**How it showed.** In seed 17 a far validator had caught up to the height before the open one. It had that block's blobs and all its precommits, but no header. While it asked for one, the chain got five heights ahead.

**Cause.** The seal had come early, and was not postponed. Only a seal whose posts signed at most one block's worth of blobs was. But a batch is signed whole, so an honest seal has more whenever a full block has part of one.

**Fix.** Such a seal takes one of its sender's 64 places for each block's worth. The bound on memory is the same.
The old test demanded that it be dropped. The new one demands the bound. A seal with a certificate is still dropped, since that grows with the number of validators.

**Cost.** None.
