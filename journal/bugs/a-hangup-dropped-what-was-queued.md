# A hangup right after Connected dropped what was queued

- **Bug:** 43
- **State:** fixed
- **Found by:** an independent run of the fault tests on fresh seeds
- **Tests:** `TestAHangupRightAfterConnectedSendsWhatIsQueued`

**How it showed.** `TestHangupSendsWhatIsQueuedAndStopsDialing` failed in 3 of 21 runs on busy cores. In a node it lost a last message.

**Cause.** A session was announced while the dialer's context could still close its socket, and `Hangup` cancels that context.

**Fix.** The handshake hands the socket over before the session is announced.

`TestUnfinishedLargeFramesMakeRoom` failed once in those runs through a mistake of its own: it connected some thirty hoarders in turn and sent them no keepalives, so on a slow machine the first was dropped for its silence. It now sends them. What it asserts is unchanged.

**Cost.** None.
