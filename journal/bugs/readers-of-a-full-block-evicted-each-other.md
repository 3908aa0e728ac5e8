# Readers of a full block evicted each other

- **Bug:** 6760
- **State:** fixed
- **Found by:** a model that tested the fixes of the API's limits
- **Tests:** `TestAReaderWithAnEqualListEvictsNobody`

**How it showed.** 26 addresses each called `blob.GetAll` for a block of 4,000 blobs, and retried. All got resets, and none an answer until some gave up.

**Cause.** The fix of bug 3019 claims a request's lists from a pool in which a newcomer wins a tie. So each evicted the oldest request, which was the nearest to its end.

**Fix.** A request evicts only those who hold more than it would. Otherwise it gets 429.

**Cost.** A crowd that holds lists of one length keeps out others of that length, until its requests end.
