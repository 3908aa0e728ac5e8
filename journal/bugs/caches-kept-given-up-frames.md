# A cache served a rollup's frame for 18 days after its block was given up

- **Bug:** 411
- **State:** fixed
- **Found by:** a tester of the clients and the operator's tools
- **Tests:** `TestCachesKeepWhatAPointerNamesOnlyForSeconds`

**How it showed.** An Alt-DA read was marked `immutable` until its expiry. After its block was given up, a small cache that obeys that gave the frame, and the node 404. Two nodes of one rollup would derive different chains.

**Cause.** The fix of [bug 325](caches-kept-given-up-blocks.md) knew a read by height from the name of a part of the path. A pointer has its height inside.

**Fix.** The rule is turned round: every answer may be kept for 15 s at most, unless it was asked for by a commitment alone. Those are `/v1/blobs/…` and `/v1/payloads/…`, whose bytes are the same on every branch and say nothing of a place. Nitro's reads are never cached.

**Cost.** A CDN asks again for a frame after 15 s, and gets a 304.
