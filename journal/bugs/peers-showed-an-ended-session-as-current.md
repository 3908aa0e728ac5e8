# `barge peers` showed an ended session's height as current

- **Bug:** 8450
- **State:** fixed
- **Found by:** a model that used the product as a rollup would
- **Tests:** `TestAFollowerShowsNoHeightOrVersionOfAnEndedSessionAsCurrent`

**How it showed.** At a follower, a validator at height 31 was shown as up at height 10. An upgraded one showed its old version.

**Cause.** A follower learns who is up from its gateways' reports, but heights and versions only from its own sessions, and kept those after a session's end.

**Fix.** It forgets both once a validator is reported up without a session. One that is down keeps its last height, which is still true.

**Cost.** None.
