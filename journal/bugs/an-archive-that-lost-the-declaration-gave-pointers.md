# A proxy whose archive had lost the declaration gave pointers

- **Bug:** 4902
- **State:** fixed
- **Found by:** a model that tested the fixes of the proxy
- **Tests:** `TestNitroGetsNoPointerFromAnArchiveThatLostTheDeclaration`

**How it showed.** The declaration's file was removed from an archive. Until a distant node had answered, stores without a scope got plain pointers.

**Cause.** The fix of [4400](a-restarted-proxy-stored-no-nitro-batch.md) took a missing object for absence from the chain, if the archive held all heights.

**Fix.** The proxy reads the archive's block at each height since the last denial. Only blocks that do not name the declaration rule it out. It saves how far it got, so each is read once.

**Rejected.** Trusting the missing object after one denial by the nodes. The declaration may be posted, and lost, after that.

**Cost.** A store after a long pause searches for up to a second, and then waits for the nodes. If they do not answer either, it is refused, and the next one searches on.

**The first test was weak.** Its fault also cut the archive's stream of blocks, and an archive that is behind rules nothing out. It now lets the archive catch up, and fails in 20 runs of 20 without the search.
