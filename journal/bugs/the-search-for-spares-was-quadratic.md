# The search for spare copies was quadratic in the repeats of a blob

- **Bug:** 354
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 332
- **Tests:** `TestASearchForSparesReadsEachPlaceOfARepeatedBlobOnlyAFewTimes`, `TestAListedBlockThatHasBecomeWholeIsTakenOffTheList`

**How it showed.** The same 2 KB were in 2,000 namespaces, and the only node lost its segments. The search took up to a core, and once the bytes were posted again it had not mended the blocks after 40 s.

**Cause.** For each blob of each block it listed all placements, and then read each in turn. And a block that shared its record with one that had been mended needed no spare, so it stayed listed.

**Fix.** It stops at the first intact one, newest first, and looks for bytes that it has not found only once in a search. A block that reads whole is taken off the list.

**Cost.** Each search still reads every place of a blob that is lost everywhere, and each of its blocks as far as the first damaged blob. In that case it takes a quarter of a core.
