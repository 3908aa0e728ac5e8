# An old heartbeat suspended a follower's 503

- **Bug:** 7760
- **State:** fixed
- **Found by:** the black box, on seeds 4035 and 7105
- **Tests:** `TestAGatewayThatReturnsInAnOutageSuspendsNo503`

**How it showed.** About 7 s into an outage a follower's status lacked `cannot_commit`, for under 0.2 s (T1). That happened in four of 40,000 checks.

**Cause.** A link kept what its last heartbeat had said, and a new session made it count again. In an outage a follower tries its other contacts, whose last word may be minutes old. Since the fix of [bug 447](a-lying-upstream-causes-a-moment-of-503.md) such a word suspends the 503, here until the session's first heartbeat. The box's records were gone by then, so this was found by reading, and the scripted test shows the same symptom.

**Fix.** A gateway's word that it hears a quorum has a date, and counts for 1.5 s. The rest of an old report only orders the search for an upstream, and decides no answer.

**Cost.** None.
