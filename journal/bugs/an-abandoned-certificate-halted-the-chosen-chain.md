# Below a settled height, an old certificate halted the chain, and an old disk went unnoticed

- **Bug:** 104
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestACertificateOfTheAbandonedBranchDoesNotHaltTheChosenOne`, `TestAnOldDiskIsNoticedBelowASettledHeight`

**How it showed.** After blocks had been given up, the new chain ran below `fork.settled_through`. One follower with the lost blocks halted it, and a validator that was restored again voted at once.

**Cause.** A certificate above the tip had no rival, so it was believed. And a validator ignored every statement of its own up to that height, also those of the new chain.

**Fix.** Such a certificate is ignored if it is older than the tip. A validator's votes in the commits that it believes always count, and so do those that answers show at the chain's height. [Eras](../../docs/forks.md#orders-and-eras) have since replaced both rules.

**Cost.** The validators of an abandoned branch notice their loss, and need `barge recover` if the quorum needs them.
