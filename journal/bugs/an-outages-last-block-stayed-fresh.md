# After an outage a signed post was uploaded with the time from before it

- **Bug:** 370
- **State:** fixed
- **Found by:** `TestAnOutageIsWaitedOutWithoutSendingPostsAgain`, which failed in about one run of a hundred on a busy machine
- **Tests:** `TestASignedPostIsDatedAnewBeforeItIsSentAfterAnOutage`, `TestAnOutageIsWaitedOutWithoutSendingPostsAgain`

**How it showed.** When an outage of a minute ended, signed posts that had waited were uploaded twice: the node refused the first signature as too old. No answer was wrong.

**Cause.** A 503 has the client ask for the chain's time before its next try. But any sight of the same block took that back, and since [bug 242](a-slow-clock-let-a-liar-pass-off-an-old-registry.md) the client asks stalled nodes for their last block twice a second.
If a status told it of the outage's end before one of those answers did, it signed with the old time.

**Fix.** The time is fresh from when it is first seen, and a doubt lasts until it moves on (`client/signed.go`).

The test then still failed in 2 of 516 runs, with one or two more uploads. Its nodes were live half a second before the first new block, and the retries fell on that block's very instant. A block that comes between a signature and its upload ends the signature.
That is the likely cause, by the times of those runs. The test's nodes now come back with that block, after as long an outage and under the same limits, and it passed 590 runs. The old timing is kept as the test of [bug 378](a-post-is-uploaded-again-as-an-outage-ends.md), whose fix avoids that upload.

**Cost.** While no new block comes, each try of a signed post first asks its node for the last one.
