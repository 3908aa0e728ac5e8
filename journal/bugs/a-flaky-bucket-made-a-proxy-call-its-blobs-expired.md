# A flaky bucket made a proxy call its blobs expired

- **Bug:** 13305
- **State:** fixed
- **Found by:** a model that tested the clients and connectors, with real processes
- **Tests:** `TestACutAnswerAndARefusedSizeAreToldFromDamage`, `TestHeadersThatCannotBeReadAreNotCalledExpired`, `TestALoadThatMissedAPartDoesNotHideItsBlocks`

**How it showed.** A bucket cut half of its larger answers short for some seconds. `barge watch --archive` exited with "expired" for blobs that the proxy served a moment later.

**Cause.** Two cut answers in a row counted as an unreadable object. A segment's load left that part out, its heights then counted as absent, and the proxy passed on its nodes' 410.

**Fix.** A cut answer counts as damage only if every read of its object has failed for 30 s, as a server's error does. A height that may be in an unreadable part is never called absent.

The seeded test of the proxy found the same mistake in the cache. A load that had missed a part was kept, with only a block's traces or a given-up block, and hid the held one. The cache is no longer believed for a held height unless it has a block that can be the held one.

**Wrong guess.** The first fix never took a cut answer for damage. A tester then showed that a pack which the server always breaks off was never repaired, and its frames were lost with their window.

**Cost.** None.
