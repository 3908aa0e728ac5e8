# A post was passed over while its signature ended

- **Bug:** 256
- **State:** fixed
- **Found by:** an independent check of the promises
- **Tests:** `TestNoPostIsPassedOverBecauseItsSignatureEndsWhileItWaits`, `TestAPostInABacklogAlwaysHasASignatureThatLasts`, `TestABlockWithTheOldSignatureAnswersAPostThatWasSignedAgain`, `TestARowOfBarelyNewerSignaturesGetsNoBytesSentAgain`, `TestARequestLapsesWithTheSignatureThatItCameWith`, `TestAClientSignsWithALaterTimeAfterA503`

**How it showed.** With real processes and a retention of a minute, two posts were passed over four times after two outages in a row. That was seen once, and in none of 13 further runs.
In the simulator an outage of 16 s was followed 4 s later by one of 6 to 28 s, at retentions of 20 s and a minute, with and without a registered flood. In one of those 48 runs, three posts were passed over four times.

**Cause.** A proposer takes no post whose signature ends within one and a half intervals. But the entry node told the client only once a block was later than that end, and the client returned a second after.
A post that is made in an outage is dated by the block before, so many end together. A node that signs for its client also waited for that block.

**Fix.** A signature is replaced before it ends. Once a full block has passed a post over, that is 2 s before the signature would lose its place among the foremost, which is 6 s before its end with blocks of a second. It is never in the first half of its life.
Without a backlog it is when no proposer would take the post, so a calm chain sends no client away sooner. A node signs again for its own clients. It tells the others 503 and keeps their posts, and a follower hands the new signature on in time.
Both signatures are valid for a while, and take one slot between them, since a commit after the new one's time is a repeat for both. The model checker has a search for that.
Package `client` signed with the same time again for up to 15 s, and now learns the time anew after a 503. In those 48 runs no post is now passed over at all.

**Cost.** A client in a backlog may get a 503 for a post that the old signature would still have saved. Its next try then gets the receipt. After a 503 package `client` makes one to three small requests more.
`TestARequestLapsesWithTheSignatureThatItCameWith` expected the 503 at the signature's end, and now expects it, to the millisecond, when proposers stop taking the post.
