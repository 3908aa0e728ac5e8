# Liars kept followers searching for an upstream for days

- **Bug:** 55
- **State:** fixed
- **Found by:** an independent review of the network
- **Tests:** `TestValidatorsThatMisleadKeepNoFollowerUnfed`

**How it showed.** A validator answered each request to feed with "no room", and named itself four times. With 39 of those, half of the followers were unfed after 20 minutes.

**Cause.** A search took the deepest lead first, and had no end while one was left. A liar could also end every search, by accepting and then saying that it was unfed.

**Fix.** Each lead remembers the standby that led to it. Once the leads of one have wasted 3 s, it is dropped with them. An upstream that is left before it has brought a block is shunned. A follower that is unfed for 10 s takes a standby in another region, and after 30 s goes down its tree even if it is starved. After a move to a better place that fails, it waits longer each time before the next.

**Cost.** With 39 liars, among them all validators of one region, the last of 400 followers is fed after 52 s in the test, and fetches its blocks meanwhile. An honest standby whose tree is slow to answer can be shunned for 10 s.
