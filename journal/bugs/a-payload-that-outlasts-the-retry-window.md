# A payload that outlasts the retry window was tried in vain

- **Bug:** 5024
- **State:** fixed
- **Found by:** the simulator, on seeds 5001872, 5003717 and 5004447
- **Tests:** `TestAPayloadThatCannotFitTheRetryWindowIsRefusedAtOnce`

**How it showed.** A chain has a short retention, and needs longer than that for a payload's pieces. They took their slots five times over. The client was then told to post again, which could never succeed.

**Cause.** A manifest needs all its pieces within one retry window, and nothing compared a payload's size with that.

**Fix.** A node and package `client` refuse such a payload as too large, before any piece leaves. Each first makes sure that it has missed no charter. They assume an idle chain with all its credit, so no payload is refused that could be saved.

**Cost.** None. A payload below that size can still be spread over too long a time, by a slow network or by [other authors' turns](payloads-clog-a-chain-with-a-short-window.md). It then fails as before.
