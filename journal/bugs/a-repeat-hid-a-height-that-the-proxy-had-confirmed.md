# A repeat hid a height that the proxy had confirmed

- **Bug:** 7033
- **State:** fixed
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestARepeatDoesNotHideAHeightThatTheProxyHasConfirmed`

**How it showed.** A proxy answered a `Submit`, and then a repeat of an earlier one. For up to an interval it called the first height "from the future", and gave a lower head.

**Cause.** It looked at the chain again only if its last post's height was above the block that it knew, and a repeat has an old height.

**Fix.** It keeps the highest of an era. The fix of [bug 2808](a-fresh-celestia-height-is-called-future.md) covers the reads by height, but not the head.

**Cost.** None.
