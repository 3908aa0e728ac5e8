# Equal readers that came at once evicted each other

- **Bug:** 7143
- **State:** fixed
- **Found by:** a model that tested the fixes of the API's limits
- **Tests:** `TestEqualReadersThatComeAtOnceEvictNobody`

**How it showed.** Two readers with equally long lists asked for the last room at the same moment, and the second closed the first one's connection.

**Cause.** One call checked that the claim would win no tie, and another made it.

**Fix.** One call does both, also for the memory of large posts.

**Cost.** None.
