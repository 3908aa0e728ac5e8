# A quiet stream by height could not resume after the window

- **Bug:** 10703
- **State:** fixed
- **Found by:** a model that used Barge as a newcomer would
- **Tests:** `TestAQuietStreamByHeightResumesAfterItsLastEventHasExpired`

**How it showed.** A listener had been connected throughout, while its namespace was idle for longer than the retention. After a restart of its node it got 410 for good.

**Cause.** It resumed at the block of its last event, or at `from_height`, which had expired.

**Fix.** Each keepalive has an id that names the last block passed. See [A stream is anchored](../anchored-streams.md).

**Cost.** About 150 bytes every 10 s. A listener that is away for longer than the retention less 15 s can still get 410.
