# A keeper with a new disk did not wait for a twin that was a validator

- **Bug:** 122
- **State:** partly fixed
- **Found by:** a tester who attacked the fixes of the store
- **Tests:** `TestAKeeperWaitsForItsTwinThoughThatIsAValidator`, `TestAKeeperGetsOlderBlocksFromAnyValidatorThatWasAway`
- **Known issue:** A node with `storage.keep` or a late archive, on an empty disk, never fetches the older blobs of a validator that is away or rebuilding during its tour, which may take only 5 s. Mark that contact `twin = true`, and it waits.

**How it showed.** Two validators kept an hour. One got a new disk while the other was paused for 10 s, and came back with only the chain's window. After the second disk was replaced too, the older blobs were gone.

**Cause.** A node does not know which of its contacts keep more, cannot wait for all (bug 108), and cannot take older blocks after its jump.

**Fix.** A contact can be marked `twin = true`. The node visits it and waits for it without end, and its status says so and how to end the wait. Without the mark the bug remains: that needs a store that can take older blocks later.

**Cost.** A new setting. A validator with an empty disk does not vote while its marked twin is down.
