# A gateway's limit cost the archive its large frames

- **Bug:** 13310
- **State:** fixed
- **Found by:** a model that tested the clients and connectors, with real processes
- **Tests:** `TestPacksStayBelowASizeThatTheStoreHasRefused`, `TestASegmentThatTheStoreRefusesIsSavedInParts`, `TestACutAnswerAndARefusedSizeAreToldFromDamage`

**How it showed.** A gateway before the bucket answered 413 above 1 MiB, as nginx does by default. Every frame of 2 MB was lost with its window. The gap was reported.

**Cause.** Packs shrank only after a slow put, and the first size is just over 1 MiB.

**Fix.** Packs stay below half of any size that the store has refused, down to 256 KiB. The refused heights are a gap, and are fetched again. A tester then showed that a thousand small blobs a second make a segment's headers and sections too large as well, so a refused one is now put in halves.

**Cost.** Each start learns the limit anew, by one refused put. Each segment that is too large costs a few more, and a gap for some seconds.
