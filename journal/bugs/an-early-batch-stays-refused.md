# A batch that came too early stays refused

- **Bug:** 7521
- **State:** open
- **Found by:** a model that tested the fixes of Nitro's scopes
- **Tests:** `TestABatchThatCameTooEarlyIsStoredOnceTheChainIsHighEnough`

**How it shows.** A batch is refused for lying below a scope's first height. Once the chain is higher, the same bytes are still refused. The fix of bug 7463 extended this from one scope to all.

**Cause.** The store commits first, and compares afterwards. A repeat then gets that block for a retry window.

**Fix.** None was tried. It should refuse before it commits.
