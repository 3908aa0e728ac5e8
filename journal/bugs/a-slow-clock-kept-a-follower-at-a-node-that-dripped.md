# A client's slow clock kept a stream at a node that dripped

- **Bug:** 314
- **State:** fixed
- **Found by:** a search for other instances of the cause of bug 242
- **Tests:** `TestASlowClockLetsNoNodeThatDripsEventsKeepAFollower`

**How it showed.** The client's clock was an hour slow, and its first node sent an event every 3.9 s. `Blocks` stayed with that node until it had fallen out of the window, and ended with "expired" although an honest node had been there all along.

**Cause.** A stream leaves a node whose blocks come late, and it judged that by the client's clock. By a slow one no block is late. `Follow` judged slow blobs likewise.

**Fix.** Both use the chain's date, which the client keeps since the fix of [bug 242](a-slow-clock-let-a-liar-pass-off-an-old-registry.md).

**Cost.** A stream asks each node for its latest block every 5 s.
