# A Celestia height outlasts its pieces after a raise of the retention

- **Bug:** 7621
- **State:** partly fixed
- **Found by:** a model that tested the connectors and the proxy
- **Tests:** `TestACelestiaHeightLastsItsWindowThoughItsPiecesHadAShorterOne`, `TestASubmitThatSpansARaiseOfTheRetentionIsPostedAnew`, `TestBeforeVersion4ACelestiaHeightSaysThatItsPiecesHaveExpired`

**How it showed.** A charter raises the retention while a `Submit` of several blocks is under way. From the end of the old window to the end of the new one, every node and every new proxy answers 503 for that height. An ev-node that syncs cannot pass it, except at an archive or at a proxy that was running then.

**Cause.** A payload counts by its manifest's charter, and its pieces are deleted by their own.

**Failed attempt.** The store held the blocks from two retry windows before such a charter for the longer retention. All four nodes of the finder's case then served the height. A new proxy still did not, since nodes give it no block below their window, and a node that jumps would not fetch them either.
It also kept the charter's announcement, so `TestAnUnknownCharterIsNoDamageAndHidesNone` failed: it and other tests of lost charters need that block to be gone. It was undone.

**Rejected.** Not counting such a payload at once. Rollups have derived from those heights, and hosts of two releases would differ.

**Fix.** From version 4 on, readers count no payload with a piece from a charter of a shorter retention. A `Submit` that spans a raise gets 503, and its repeat posts new pieces.

**What is left.** Heights of earlier versions keep their payloads. A node now answers 410 for them once the pieces are gone for good, and not 503. Go to version 4 before a raise.
