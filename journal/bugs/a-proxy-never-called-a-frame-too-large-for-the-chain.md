# A proxy never called a frame too large for the chain

- **Bug:** 7037
- **State:** fixed
- **Found by:** a model that tested what a rollup touches
- **Tests:** `TestAFrameIsTooLargeOnlyIfTheChainCanNeverCarryIt`

**How it showed.** With small blocks and a short retention, a node refused a large frame as too large. A proxy said to send it again, so Nitro never made its batch smaller.

**Cause.** The proxy turned every such refusal into "unavailable", since nodes may lie.

**Fix.** It says "too large" if its own verified charter shows that.

**Cost.** None.
