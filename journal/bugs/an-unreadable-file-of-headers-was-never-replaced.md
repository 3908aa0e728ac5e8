# An unreadable file of headers was never replaced

- **Bug:** 6350
- **State:** fixed
- **Found by:** a model that fixed the proxy
- **Tests:** `TestAnUnreadableSegmentIsReplacedAndLeavesTheProxyReady`

**How it showed.** Its frames got 503 with the nodes down, and its heights counted only as unchecked.

**Cause.** A rewrite might have taken a given-up branch away.

**Fix.** A read leaves it out. Its heights become a gap, and are fetched into [another part](../parts.md).

**Cost.** None.
