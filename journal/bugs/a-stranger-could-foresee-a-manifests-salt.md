# A stranger could foresee a manifest's salt, and a payload expired before its receipt's date

- **Bug:** 720
- **State:** fixed
- **Found by:** a second reading of marked manifests, before any release had them
- **Tests:** `TestARetryIsNotGivenAManifestThatAStrangerHasSaltedBeforehand`

**How it showed.** A retry committed a payload's first piece anew. Its receipt promised 27 s on the test's clock, and the payload expired at 21 s. With the default retention the gap could be nearly two hours.

**Cause.** Such a retry posts a second manifest, whose salt was the height of the last piece. Anybody who may write to the namespace could post true manifests with the coming heights beforehand.
The salted one was then a repeat too, and meant the old copy of the piece. The feeder did not look at its height, and dated the receipt by the new copy.

**Fix.** The salt is eight bytes of the hash of the last piece's block, which no earlier block can know. The feeder also gives no receipt for a manifest that is below one of its pieces.

**Cost.** None. Every retry through any node still arrives at the same salt.
