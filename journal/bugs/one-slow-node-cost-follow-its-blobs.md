# One slow node of three made `Follow` fall behind until its blobs expired

- **Bug:** 17
- **State:** fixed
- **Found by:** independent reviews of the API and of the disk
- **Tests:** `TestOneSlowNodeOfThreeDoesNotCostFollowItsBlobs`, `TestANodeThatIsALittleSlowInEverythingDoesNotCostFollowItsBlobs`

**How it showed.** A node that gave each blob after 2.9 s stayed the preferred one, and `Follow` ended with `ErrExpired`.

**Cause.** The client stayed with whoever answered just before it would ask another. A shorter timer only moves that: 0.4 s a blob is enough against full blocks.

**Fix.** A follower that is behind stays with a node only while that is twice as fast as full blocks need. Otherwise it turns to the node at which it has lost the least time, so a slow node gets no more of its time than any other.

A tester who attacked that fix paced the events as well, and so kept each allowance while their sum was an interval and a half. An old block now earns a stream only a quarter of the time that it covers.

**Cost.** A follower that reads history from afar uses all its nodes, and the client's posts follow it there.
