# A post is passed over while its signature ends

- **Bug:** 256
- **State:** open
- **Found by:** an independent check of the promises
- **Tests:** `TestNoPostIsPassedOverBecauseItsSignatureEndsWhileItWaits`
- **Known issue:** If a post's signature ends while it waits in a backlog, no proposer takes it for three or four blocks, until it is signed again. So it can be passed over by more than three honest blocks. Nothing is lost, and it is saved about 5 s late.

**How it showed.** With real processes and a retention of a minute, two posts were passed over four times after two outages in a row. That was seen once, and in none of 13 further runs.
In the simulator an outage of 16 s was followed 4 s later by one of 6 to 28 s, at retentions of 20 s and a minute, with and without a registered flood. In one of those 48 runs, three posts were passed over four times.

**Cause.** A proposer takes no post whose signature ends within one and a half intervals. But the entry node tells the client only once a block is later than that end, and the client returns a second after.
A post that is made in an outage is dated by the block before, so many end together. A node that signs for its client also waits for that block, which is one second less.

**What was tried.** The node answered 503 three and a half intervals before the end, and kept the post. The client was then back in time, and in all 48 runs no post was passed over at all.
That is not in yet. It changes what [the API](../../docs/api.md#signed-posts) says of that 503, and `TestARequestLapsesWithTheSignatureThatItCameWith` with it. A signature may be valid for only four intervals, so the margin needs a limit, or a calm chain would send clients away.
It also does nothing for the posts that a node signs. Those must be signed again early, without overlooking a commit by the old signature.

**Cost.** None.
